// The live tree changes. The node counts every change but sends only a few links per epoch, and
// the table is redrawn on a timer, so the page's work does not grow with the rate of changes.
import { sleep, streamJsonLines } from "./api.js";
import {
  createBadge, createRow, formatCount, formatDecimal, getElement, getLinkCells,
} from "./dom.js";
import { fillForms } from "./queries.js";

const MAX_ROW_COUNT = 18;
const RENDER_INTERVAL_MS = 500;
const RETRY_DELAY_MS = 1000;
const TONES = { added: "good", removed: "bad", repriced: "accent", moved: "warning" };

export const feed = { changeCount: 0, error: null };
let rows = [];
let renderedRows = rows;
let isPaused = false;

// A link that is both removed and added gets one row.
function convertToRows({ version, removed, added }) {
  const rowsById = new Map(removed.map((link) => [link.link_id, { kind: "removed", link }]));
  for (const link of added) {
    const old = rowsById.get(link.link_id);
    const isMoved = old && (old.link.site_a !== link.site_a || old.link.site_b !== link.site_b);
    const replacementKind = isMoved ? "moved" : "repriced";
    rowsById.set(link.link_id, { kind: old ? replacementKind : "added", link });
  }
  return [...rowsById.keys()].sort().map((id) => ({ ...rowsById.get(id), version }));
}

function createChangeRow({ version, kind, link }) {
  const badge = createBadge(kind, TONES[kind]);
  const row = createRow([formatDecimal(version), badge, ...getLinkCells(link)]);
  // A click would be lost if the table were redrawn before the button is released.
  row.addEventListener("pointerdown", () => fillForms(link));
  return row;
}

function renderChanges() {
  const summary = getElement("change-summary");
  summary.classList.toggle("error", feed.error !== null);
  summary.textContent = feed.error
    ? `Reconnecting: ${feed.error.message}`
    : `${formatCount(feed.changeCount, "change")} so far. Click a row to query it.`;
  if (isPaused || rows === renderedRows) return;
  renderedRows = rows;
  getElement("change-rows").replaceChildren(...rows.map(createChangeRow));
}

// Each connection starts at the current version: replayed changes would distort the rate.
async function readChanges() {
  const parameters = { heartbeat: true, names: true, max_links: MAX_ROW_COUNT };
  for await (const change of streamJsonLines("v1/watch", parameters)) {
    feed.error = null;
    if (change === null) continue;
    feed.changeCount += change.removed_count + change.added_count;
    rows = [...convertToRows(change), ...rows].slice(0, MAX_ROW_COUNT);
  }
  throw new Error("the feed has ended");
}

export async function watchChanges() {
  setInterval(renderChanges, RENDER_INTERVAL_MS);
  for (;;) {
    if (!document.hidden) feed.error = await readChanges().catch((error) => error);
    await sleep(RETRY_DELAY_MS);
  }
}

getElement("pause").addEventListener("click", ({ target }) => {
  isPaused = !isPaused;
  target.textContent = isPaused ? "Resume" : "Pause";
});
