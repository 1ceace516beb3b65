// The query forms. Each query returns its version, a sentence and the links to list.
import { fetchJson } from "./api.js";
import {
  createElement, createRow, formatCount, formatDecimal, getElement, getLinkCells,
} from "./dom.js";

const MAX_ROW_COUNT = 1000;

export function fillForms(link) {
  getElement("link-id").value = link.link_id;
  getElement("site-a").value = link.site_a;
  getElement("site-b").value = link.site_b;
}

function getInput(id) {
  return getElement(id).value.trim();
}

function fetchPathQuery(path) {
  return fetchJson(path, { site_a: getInput("site-a"), site_b: getInput("site-b"), names: true });
}

function describeEmptyPath(connected) {
  return connected ? "Both are the same site." : "The sites are not connected.";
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
  "in-tree": async () => {
    const id = getInput("link-id");
    const { version, in_tree } = await fetchJson(`v1/tree/links/${id}`);
    return { version, text: `Link ${id} is ${in_tree ? "in" : "not in"} the tree.`, links: [] };
  },
  "tolerance": async () => {
    const id = getInput("link-id");
    const answer = await fetchJson(`v1/links/${id}/tolerance`, { names: true });
    const links = [answer.link, answer.swap_link].filter(Boolean);
    return { version: answer.version, text: `Link ${id} ${describeTolerance(answer)}`, links };
  },
  "path-max": async () => {
    const { version, connected, link } = await fetchPathQuery("v1/tree/path-max");
    if (!link) return { version, text: describeEmptyPath(connected), links: [] };
    const text = `The most expensive link on the path costs ${formatDecimal(link.cost)}.`;
    return { version, text, links: [link] };
  },
  "path": async () => {
    const { version, connected, total_cost, links } = await fetchPathQuery("v1/tree/path");
    if (links.length === 0) return { version, text: describeEmptyPath(connected), links };
    const size = formatCount(links.length, "link");
    let text = `The path has ${size} and costs ${formatDecimal(total_cost)}.`;
    if (links.length > MAX_ROW_COUNT) text += ` The first ${formatDecimal(MAX_ROW_COUNT)} follow.`;
    return { version, text, links: links.slice(0, MAX_ROW_COUNT) };
  },
};

function createAnswer({ version, text, links }) {
  const note = createElement("span", { className: "note" }, `Version ${formatDecimal(version)}`);
  const sentence = createElement("p", {}, text, " ", note);
  if (links.length === 0) return [sentence];
  const header = createRow(["Link", "Site A", "Site B", "Cost"], "th");
  const rows = links.map((link) => createRow(getLinkCells(link)));
  return [sentence, createElement("table", { className: "links" }, header, ...rows)];
}

let lastEvent = null;

async function submitQuery(event) {
  event.preventDefault();
  lastEvent = event;
  getElement("answer").replaceChildren(createElement("p", { className: "note" }, "Loading…"));
  const elements = await QUERIES[event.submitter.value]().then(createAnswer, (error) => [
    createElement("p", { className: "error" }, error.message),
  ]);
  if (event === lastEvent) getElement("answer").replaceChildren(...elements);
}

getElement("link-form").addEventListener("submit", submitQuery);
getElement("path-form").addEventListener("submit", submitQuery);
