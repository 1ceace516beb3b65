// Builds elements. A string child always becomes a text node, and never markup.

export function getElement(id) {
  return document.getElementById(id);
}

export function createElement(tagName, properties, ...children) {
  const element = Object.assign(document.createElement(tagName), properties);
  element.append(...children);
  return element;
}

// `tone` is "good", "accent", "warning", "bad" or empty.
export function createBadge(text, tone) {
  return createElement("span", { className: `badge ${tone}` }, text);
}

export function createRow(cells, tagName = "td") {
  return createElement("tr", {}, ...cells.map((cell) => createElement(tagName, {}, cell)));
}

// Groups the digits of a decimal string or an integer, without rounding.
export function formatDecimal(value) {
  return String(value).replace(/\d+/, (digits) => BigInt(digits).toLocaleString("en-US"));
}

export function formatCount(count, noun) {
  return `${formatDecimal(count)} ${noun}${count === 1 ? "" : "s"}`;
}

export function getLinkCells(link) {
  return [link.link_id, link.site_a, link.site_b, formatDecimal(link.cost)];
}
