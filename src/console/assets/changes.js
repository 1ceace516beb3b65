// The latest tree changes. The node counts every change but sends only a few links per epoch, and
// the table is redrawn once per poll, so the page's work does not grow with the rate of changes.
import { fetchJson, streamJsonLines } from "./api.js";
import {
  createBadge, createElement, createRow, formatCount, formatDecimal, getElement, getLinkCells,
} from "./dom.js";
import { queryLink } from "./queries.js";

const MAX_ROW_COUNT = 18;
// A pointer that moves further between press and release selects text.
const MAX_CLICK_DISTANCE_PX = 5;
// A second click within this time selects a word.
const DOUBLE_CLICK_INTERVAL_MS = 300;
const TONES = { entered: "good", left: "bad", repriced: "accent", moved: "warning" };

let feedVersion = null;
// The end of the last range of versions whose changes were not retained, and so not counted.
let skippedVersion = null;
// Of links, since the page was opened. A moved link has both entered and left.
const counts = { entered: 0, left: 0, repriced: 0 };
// Newest first. Each is { version, kind, link, oldCost }, or { note } for omitted changes.
let rows = [];
let renderedRows = rows;
let isPaused = false;
let press = null; // { link, event } while a row is pressed.
let queryTimer;

// A link that is both removed and added gets one row.
function convertToRows({ version, removed, added }) {
  const rowsById = new Map(removed.map((link) => [link.link_id, { kind: "left", link }]));
  for (const link of added) {
    const old = rowsById.get(link.link_id);
    const isMoved = old && (old.link.site_a !== link.site_a || old.link.site_b !== link.site_b);
    const replacementKind = isMoved ? "moved" : "repriced";
    const kind = old ? replacementKind : "entered";
    rowsById.set(link.link_id, { kind, link, oldCost: old?.link.cost });
  }
  const ids = [...rowsById.keys()].sort((left, right) => Number(BigInt(left) - BigInt(right)));
  return ids.map((id) => ({ ...rowsById.get(id), version }));
}

function createChangeRow({ version, kind, link, oldCost, note }) {
  if (note) {
    return createElement("tr", { className: "note" }, createElement("td", { colSpan: 6 }, note));
  }
  const badge = createBadge(kind, TONES[kind]);
  const row = createRow([formatDecimal(version), badge, ...getLinkCells(link)]);
  if (kind === "repriced") row.lastChild.prepend(`${formatDecimal(oldCost)} → `);
  row.addEventListener("pointerdown", (event) => press = { link, event });
  return row;
}

function renderRows() {
  if (isPaused || rows === renderedRows) return;
  renderedRows = rows;
  getElement("change-rows").replaceChildren(...rows.map(createChangeRow));
}

function prependRows(newRows) {
  rows = [...newRows, ...rows].slice(0, MAX_ROW_COUNT);
}

function recordChange(change) {
  const count = change.entered_count + change.left_count + change.repriced_count;
  const listedCount = change.removed.length + change.entered_ids.length;
  const newRows = convertToRows(change);
  if (newRows.length > MAX_ROW_COUNT || count > listedCount) {
    const subject = `Version ${formatDecimal(change.version)} has ${formatCount(count, "change")}`;
    newRows.unshift({ note: `${subject}; only the lowest link ids are listed.` });
  }
  if (count > 0) prependRows(newRows);
  for (const kind of Object.keys(counts)) counts[kind] += change[`${kind}_count`];
  feedVersion = change.version;
}

function skipToVersion(version) {
  const range = `${formatDecimal(feedVersion)} to ${formatDecimal(version)}`;
  prependRows([{ note: `Changes from version ${range} are omitted: they are not retained.` }]);
  feedVersion = skippedVersion = version;
}

// The watch is closed once it has caught up, because all tabs share six connections per node.
async function readNewChanges() {
  const { version } = await fetchJson("v1/tree");
  if (feedVersion === null) feedVersion = version;
  if (feedVersion >= version) return;
  // A repriced or moved link counts twice in max_links.
  const parameters = { from_version: feedVersion, names: true, max_links: 2 * MAX_ROW_COUNT };
  try {
    for await (const change of streamJsonLines("v1/watch", parameters)) {
      recordChange(change);
      if (feedVersion >= version) return;
    }
  } catch (error) {
    if (error.code !== "history_truncated") throw error;
    skipToVersion(version);
  }
}

function describeCounts() {
  const parts = Object.entries(counts).map(([kind, count]) => `${formatDecimal(count)} ${kind}`);
  const advice = "Click a row to query it.";
  if (skippedVersion === null) return `${parts.join(", ")}. ${advice}`;
  if (Object.values(counts).every((count) => count === 0)) {
    return `The number of changes up to version ${formatDecimal(skippedVersion)} is unknown.`;
  }
  return `${parts.join(", ")}, without the omitted versions. ${advice}`;
}

// Returns the numbers of links that have entered, left and been repriced since the page was opened,
// and `hasSkipped`, which is true if this call has omitted versions.
export async function refreshChanges() {
  const previousSkippedVersion = skippedVersion;
  await readNewChanges().finally(renderRows);
  getElement("change-summary").textContent = describeCounts();
  return { ...counts, hasSkipped: skippedVersion !== previousSkippedVersion };
}

// A click would be lost if the table were redrawn before the button is released. Scrolling by
// touch ends with pointercancel.
document.addEventListener("pointerdown", () => {
  press = null;
  clearTimeout(queryTimer);
}, { capture: true });
getElement("change-rows").addEventListener("pointerup", (event) => {
  if (!press || event.button !== 0) return;
  const { link, event: start } = press;
  const distance = Math.hypot(event.clientX - start.clientX, event.clientY - start.clientY);
  if (event.pointerType !== "mouse") {
    queryLink(link);
  } else if (distance <= MAX_CLICK_DISTANCE_PX) {
    queryTimer = setTimeout(() => {
      if (getSelection().isCollapsed) queryLink(link);
    }, DOUBLE_CLICK_INTERVAL_MS);
  }
});

getElement("pause").addEventListener("click", ({ target }) => {
  isPaused = !isPaused;
  target.textContent = isPaused ? "Resume" : "Pause";
  renderRows();
});
