// The query forms. Each query returns its version, a sentence and the links to list.
import { fetchJson } from "./api.js";
import {
  createElement, createRow, formatCount, formatDecimal, getElement, getLinkCells,
} from "./dom.js";

const MAX_ROW_COUNT = 1000;

export function queryLink(link) {
  getElement("link-id").value = link.link_id;
  getElement("site-a").value = link.site_a;
  getElement("site-b").value = link.site_b;
  // In a narrow window, the answer is far above the row.
  runQuery("in-tree").then(() => getElement("answer").scrollIntoView({ block: "nearest" }));
}

function getLinkId() {
  const text = getElement("link-id").value.trim();
  if (/^\d+$/.test(text)) return text;
  throw new Error(`Link id "${text}" is invalid: expected an unsigned integer, such as 42.`);
}

function getSites() {
  // trim() would also remove characters that a name can end with, such as U+00A0.
  const getText = (id) => getElement(id).value.replace(/^[ \t]+|[ \t]+$/g, "");
  const [site_a, site_b] = ["site-a", "site-b"].map(getText);
  if (site_a && site_b) return { site_a, site_b };
  throw new Error("Enter two sites, each as a name or an unsigned integer id.");
}

// Returns null if the sites have become connected since the answer without links.
async function explainEmptyPath(sites) {
  const distinctSites = [...new Set(Object.values(sites))];
  // A site is connected to itself exactly if it exists.
  const pairs = [sites, ...distinctSites.map((site) => ({ site_a: site, site_b: site }))];
  const queries = pairs.map((pair) => ({ type: "path_max", ...pair }));
  const { version, results: [path, ...selfPaths] } = await fetchJson("v1/queries", {}, { queries });
  if (path.link) return null;
  const absenceText = distinctSites
    .filter((_, index) => !selfPaths[index].connected)
    .map((site) => `Site ${site} does not exist: no link joins it to another site.`)
    .join(" ");
  const text = path.connected ? "Both are the same site." : "The sites are not connected.";
  return { version, text: absenceText || text, links: [] };
}

// The API's message for an unknown name starts with the parameter, and describes its syntax.
function explainUnknownName(error, sites) {
  const site = error.code === "invalid_argument" && sites[error.message.split(" ")[0]];
  if (!site) throw error;
  if (/^[-+#]?\d/.test(site)) {
    throw new Error(
      `"${site}" is neither a name of a site nor an id. An id is an integer from 0 to 2^64 - 1, ` +
      "without separators or leading zeros.");
  }
  throw new Error(`No site has the name "${site}". Names are case-sensitive.`);
}

// `describePath` converts a response that has at least one link.
async function queryPath(route, describePath) {
  const sites = getSites();
  for (;;) {
    const path = await fetchJson(route, { ...sites, names: true })
      .catch((error) => explainUnknownName(error, sites));
    if (path.link || (path.links && path.links.length > 0)) return describePath(path);
    const explanation = await explainEmptyPath(sites);
    if (explanation) return explanation;
  }
}

// Only the link's slot can tell an absent link from a non-tree link.
async function queryMembership() {
  const id = getLinkId();
  try {
    const { version, link, in_tree } = await fetchJson(`v1/links/${id}`, { names: true });
    if (!link) return { version, text: `Link ${id} does not exist.`, links: [] };
    return { version, text: `Link ${id} is ${in_tree ? "in" : "not in"} the tree.`, links: [link] };
  } catch (error) {
    if (!error.code) throw error;
    const { version, in_tree } = await fetchJson(`v1/tree/links/${id}`);
    const text = in_tree
      ? `Link ${id} is in the tree.`
      : `The tree has no link ${id}. Whether that link exists is unknown: ${error.message}.`;
    return { version, text, links: [] };
  }
}

function describeTolerance({ kind, swap_link, swap_cost, swaps_at_equal_cost }) {
  if (kind === "absent") return "does not exist.";
  if (kind === "self_loop") return "is a self-loop, which is outside the tree at any cost.";
  if (kind === "bridge") return "is a bridge, which is in the tree at any cost.";
  const direction = kind === "tree" ? "above" : "below";
  const cost = formatDecimal(swap_cost);
  const range = swaps_at_equal_cost ? `of ${cost} or ${direction}` : `${direction} ${cost}`;
  return kind === "tree"
    ? `is in the tree. At a cost ${range}, link ${swap_link.link_id} replaces it.`
    : `is not in the tree. At a cost ${range}, it replaces link ${swap_link.link_id}.`;
}

const QUERIES = {
  "in-tree": queryMembership,
  "tolerance": async () => {
    const id = getLinkId();
    const answer = await fetchJson(`v1/links/${id}/tolerance`, { names: true });
    const links = [answer.link, answer.swap_link].filter(Boolean);
    return { version: answer.version, text: `Link ${id} ${describeTolerance(answer)}`, links };
  },
  "path-max": () => queryPath("v1/tree/path-max", ({ version, link }) => {
    const text = `The most expensive link on the path costs ${formatDecimal(link.cost)}.`;
    return { version, text, links: [link] };
  }),
  "path": () => queryPath("v1/tree/path", ({ version, total_cost, links }) => {
    const size = formatCount(links.length, "link");
    let text = `The path has ${size} and costs ${formatDecimal(total_cost)}.`;
    if (links.length > MAX_ROW_COUNT) text += ` The first ${formatDecimal(MAX_ROW_COUNT)} follow.`;
    return { version, text, links: links.slice(0, MAX_ROW_COUNT) };
  }),
};

function createAnswer({ version, text, links }) {
  const note = createElement("span", { className: "note" }, `Version ${formatDecimal(version)}`);
  const sentence = createElement("p", {}, text, " ", note);
  if (links.length === 0) return [sentence];
  const header = createRow(["Link", "Site A", "Site B", "Cost"], "th");
  const rows = links.map((link) => createRow(getLinkCells(link)));
  return [sentence, createElement("table", { className: "links" }, header, ...rows)];
}

let queryCount = 0;

async function runQuery(name) {
  const queryNumber = ++queryCount;
  getElement("answer").replaceChildren(createElement("p", { className: "note" }, "Loading…"));
  const elements = await QUERIES[name]().then(createAnswer, (error) => [
    createElement("p", { className: "error" }, error.message),
  ]);
  if (queryNumber === queryCount) getElement("answer").replaceChildren(...elements);
}

function submitQuery(event) {
  event.preventDefault();
  runQuery(event.submitter.value);
}

getElement("link-form").addEventListener("submit", submitQuery);
getElement("path-form").addEventListener("submit", submitQuery);
