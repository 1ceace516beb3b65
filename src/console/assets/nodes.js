// The nodes: a table that lists the least healthy first, and in a large cluster a grid of all.
import { createBadge, createElement, createRow, formatCount, getElement } from "./dom.js";

const MAX_ROW_COUNT = 9;
const ROLES = ["log", "forest", "shard"];
const HEALTHY_STATES = ["leader", "follower", "coordinator", "serving", "replaced", "idle"];
// In the order of the table.
const CONDITIONS = [
  { name: "unreachable", tone: "bad" },
  { name: "recovering", tone: "warning" },
  { name: "healthy", tone: "good" },
  { name: "unknown", tone: "" },
];

let nodes = [];

function getConditionIndex(state) {
  if (state === "unreachable") return 0;
  if (state === "unknown") return 3;
  return HEALTHY_STATES.includes(state) ? 2 : 1;
}

function createStateCell(state) {
  if (!state) return "";
  const isLeading = state === "leader" || state === "coordinator";
  return createBadge(state, isLeading ? "accent" : CONDITIONS[getConditionIndex(state)].tone);
}

function matchesWord({ id, states, conditionIndex }, word) {
  const terms = [CONDITIONS[conditionIndex].name, ...Object.entries(states).flat()];
  return word === String(id) || terms.some((term) => term.startsWith(word));
}

function renderTable() {
  const words = getElement("node-filter").value.toLowerCase().split(" ");
  const matches = nodes.filter((node) => words.every((word) => matchesWord(node, word)));
  matches.sort((left, right) => left.conditionIndex - right.conditionIndex);
  const createNodeRow = ({ id, states }) =>
    createRow([String(id), ...ROLES.map((role) => createStateCell(states[role]))]);
  getElement("node-rows").replaceChildren(...matches.slice(0, MAX_ROW_COUNT).map(createNodeRow));
  const hiddenCount = matches.length - MAX_ROW_COUNT;
  getElement("node-overflow").textContent =
    hiddenCount > 0 ? `${formatCount(hiddenCount, "more node")}. Filter, or click a square.` : "";
}

function createSquare({ id, conditionIndex }) {
  const { name, tone } = CONDITIONS[conditionIndex];
  const onpointerdown = () => {
    getElement("node-filter").value = id;
    renderTable();
  };
  return createElement("span", { className: tone, title: `Node ${id}: ${name}`, onpointerdown });
}

export function renderNodes(status) {
  const statesById = new Map();
  for (const { node, role, state } of status.services) {
    const isCoordinator = role === "forest" && state === "serving" && node === status.coordinator;
    const states = { ...statesById.get(node), [role]: isCoordinator ? "coordinator" : state };
    statesById.set(node, states);
  }
  nodes = Array.from(statesById, ([id, states]) => ({
    id,
    states,
    conditionIndex: Math.min(...Object.values(states).map(getConditionIndex)),
  })).sort((left, right) => left.id - right.id);

  const counts = CONDITIONS.flatMap(({ name }, index) => {
    const count = nodes.filter(({ conditionIndex }) => conditionIndex === index).length;
    return count > 0 ? [`${count} ${name}`] : [];
  });
  getElement("node-summary").textContent = counts.reverse().join(" · ");
  const squares = nodes.length > MAX_ROW_COUNT ? nodes.map(createSquare) : [];
  getElement("node-grid").replaceChildren(...squares);
  renderTable();
}

// The last known states say nothing about a cluster whose status cannot be read.
export function markNodesUnknown() {
  const services = nodes.flatMap(({ id, states }) =>
    Object.keys(states).map((role) => ({ node: id, role, state: "unknown" })));
  renderNodes({ services });
}

getElement("node-filter").addEventListener("input", renderTable);
