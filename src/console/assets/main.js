// Polls the node, and updates the header, the charts and the nodes.
import { fetchJson, sleep } from "./api.js";
import { refreshChanges } from "./changes.js";
import { Chart } from "./chart.js";
import { createElement, formatCount, formatDecimal, getElement } from "./dom.js";
import { markNodesUnknown, renderNodes } from "./nodes.js";

const POLL_INTERVAL_MS = 1000;
// While a poll waits longer, for the node or for a token, its values are shown as stale.
const MAX_FRESH_POLL_MS = 2000;
// Bounds the log leader's work: the services of 1,000 nodes are read every 5 s.
const NODE_POLL_INTERVAL_MS_PER_SERVICE = 5;
// A recovery skips 4 million versions per second since the previous one.
const MIN_VERSION_GAP = 1000000;

const costChart = new Chart("total-cost", { startsAtZero: false });
const updateChart = new Chart("update-rate");
const changeChart = new Chart("change-rate");
const lagChart = new Chart("lag");

// Returns a function from a counter to its growth per second, which is NaN at the first call.
function createRateMeter() {
  let previous = { count: NaN, time: NaN };
  return (count) => {
    const time = performance.now();
    const rate = 1000 * (count - previous.count) / (time - previous.time);
    previous = { count, time };
    return Math.round(rate);
  };
}

const measureUpdateRate = createRateMeter();
const measureEpochRate = createRateMeter();
const measureSwapRate = createRateMeter();
const measureRepriceRate = createRateMeter();
let nextNodePollTime = 0;
let previousTreeVersion = 0;
let previousOriginVersion = 0;

function setHealth(textContent, tone) {
  Object.assign(getElement("health"), { textContent, className: `badge ${tone}` });
}

// Keeps unchanged elements, and with them a selection of their text.
function showProblems(problems) {
  const list = getElement("problems");
  if (list.textContent === problems.join("")) return;
  list.replaceChildren(...problems.map((problem) => createElement("li", {}, problem)));
}

// A recovery keeps the cluster's id, but skips versions. The rates are then wrong, and the
// listed changes and the answer may be lost. A restore, which starts at version 0, loses neither.
// The version falls only if an undetectable copy of an older directory has been put back.
async function reloadIfVersionsWereLost(version) {
  const fromVersion = previousTreeVersion;
  if (version < fromVersion) await new Promise(() => location.reload());
  if (fromVersion === 0 || version - fromVersion < MIN_VERSION_GAP) return;
  try {
    const skippedVersion = Math.floor((fromVersion + version) / 2);
    await fetchJson("v1/tree", { consistency: "local", min_version: skippedVersion });
  } catch (error) {
    if (error.code !== "history_truncated") throw error;
    await new Promise(() => location.reload());
  }
}

async function refreshTree() {
  const tree = await fetchJson("v1/tree");
  await reloadIfVersionsWereLost(tree.version);
  previousTreeVersion = tree.version;
  const sites = formatCount(tree.site_count, "site");
  const components = formatCount(tree.component_count, "component");
  costChart.addSample(tree.total_cost, `${sites} in ${components}`);
}

function refreshNodes(status) {
  nextNodePollTime = performance.now() + status.services.length * NODE_POLL_INTERVAL_MS_PER_SERVICE;
  renderNodes(status);
}

// `error` is absent if the poll is still pending.
function markStatusStale(error) {
  if (error) setHealth(error.code ? "unavailable" : "unreachable", "bad");
  else setHealth("unknown", "warning");
  showProblems([]);
  markNodesUnknown();
  nextNodePollTime = 0;
  updateChart.markStale();
  lagChart.markStale();
}

async function refreshStatus() {
  const detail = performance.now() >= nextNodePollTime ? "standard" : "node";
  const status = await fetchJson("v1/status", { detail });
  if (status.healthy) setHealth("healthy", "good");
  else if (status.available) setHealth("degraded", "warning");
  else setHealth("unavailable", "bad");
  showProblems(status.problems);
  getElement("cluster-summary").textContent =
    `Version ${formatDecimal(status.visible_version)} · served by node ${status.node}`;

  const growthRate = measureUpdateRate(status.version);
  // The versions that a restore or a recovery skips are no updates.
  const updateRate = status.origin_version === previousOriginVersion ? growthRate : NaN;
  previousOriginVersion = status.origin_version;
  const lag = status.version - Math.max(status.visible_version, status.origin_version);
  const duration = updateRate > 0 ? `, about ${Math.round(1000 * lag / updateRate)} ms` : "";
  lagChart.addSample(lag, `updates not yet visible${duration}`);
  const epochs = formatCount(measureEpochRate(status.epoch), "epoch");
  if (updateRate >= 0) updateChart.addSample(updateRate, `in ${epochs} per second`);
  if (detail === "standard") refreshNodes(status);
}

async function refreshChangeRate() {
  const { entered, left, repriced, hasSkipped } = await refreshChanges();
  const swapRate = measureSwapRate(entered + left);
  const repriceRate = formatDecimal(measureRepriceRate(repriced));
  if (hasSkipped) changeChart.markStale();
  else if (swapRate >= 0) {
    changeChart.addSample(swapRate, `entered or left; ${repriceRate} repriced`);
  }
}

async function pollForever(refresh, bannerId, subject, markStale) {
  for (;;) {
    const timer = setTimeout(() => {
      getElement(bannerId).textContent = `Waiting for ${subject}. The values are outdated.`;
      markStale();
    }, MAX_FRESH_POLL_MS);
    try {
      await refresh();
      getElement(bannerId).textContent = "";
    } catch (error) {
      getElement(bannerId).textContent = `Cannot read ${subject}: ${error.message}. Retrying.`;
      markStale(error);
    }
    clearTimeout(timer);
    await sleep(POLL_INTERVAL_MS);
  }
}

pollForever(refreshTree, "tree-error", "the tree", () => costChart.markStale());
pollForever(refreshStatus, "status-error", "the cluster's status", markStatusStale);
pollForever(refreshChangeRate, "change-error", "the changes", () => changeChart.markStale());
