// Requests to the node that served the page.
import { getElement } from "./dom.js";

const TIMEOUT_MS = 10000;
const TOKEN_KEY = "spantree-token";

let clusterId = null;

export function sleep(durationMs) {
  return new Promise((resolve) => setTimeout(resolve, durationMs));
}

async function askForToken(wasRefused) {
  const dialog = getElement("token-dialog");
  sessionStorage.removeItem(TOKEN_KEY);
  if (wasRefused) getElement("token-error").textContent = "The node refused this token.";
  if (!dialog.open) dialog.showModal();
  await new Promise((resolve) => dialog.addEventListener("close", resolve, { once: true }));
  getElement("token").value = "";
}

// Escape closes the dialog without this event.
getElement("token").form.addEventListener("submit", () => {
  sessionStorage.setItem(TOKEN_KEY, getElement("token").value.trim());
  getElement("token-error").textContent = "";
});

// Nothing on the page holds for another cluster, whose response is therefore never used.
async function reloadIfClusterChanged(response) {
  const responseId = response.headers.get("Spantree-Cluster-Id");
  clusterId = clusterId || responseId;
  if (responseId && responseId !== clusterId) await new Promise(() => location.reload());
}

// `createSignal` is called for each attempt, so that a timeout excludes the token dialog.
async function sendRequest(path, parameters, createSignal, body) {
  for (;;) {
    const token = sessionStorage.getItem(TOKEN_KEY);
    const response = await fetch(`${path}?${new URLSearchParams(parameters)}`, {
      method: body ? "POST" : "GET",
      body: JSON.stringify(body),
      headers: { "X-Requested-With": "fetch", ...(token && { Authorization: `Bearer ${token}` }) },
      cache: "no-store",
      signal: createSignal(),
    }).catch(() => Promise.reject(new Error("the node does not respond")));
    await reloadIfClusterChanged(response);
    if (response.ok) return response;
    const { error } = await response.json().catch(() => ({}));
    if (!error) throw new Error(`a proxy returned HTTP status ${response.status}`);
    if (response.status !== 401) throw Object.assign(new Error(), error);
    if (token === sessionStorage.getItem(TOKEN_KEY)) await askForToken(token !== null);
  }
}

// Sends a POST if there is a `body`.
export async function fetchJson(path, parameters = {}, body = undefined) {
  const response = await sendRequest(path, parameters, () => AbortSignal.timeout(TIMEOUT_MS), body);
  return response.json();
}

// Yields the objects of a JSON Lines response. Throws for an error line, and after TIMEOUT_MS
// without data.
export async function* streamJsonLines(path, parameters) {
  let controller;
  let timer;
  const restartTimer = () => {
    clearTimeout(timer);
    timer = setTimeout(() => controller.abort(), TIMEOUT_MS);
  };
  try {
    const response = await sendRequest(path, parameters, () => {
      controller = new AbortController();
      restartTimer();
      return controller.signal;
    });
    const reader = response.body.pipeThrough(new TextDecoderStream()).getReader();
    for (let partialLine = "";;) {
      const { done, value } = await reader.read();
      if (done) return;
      restartTimer();
      const lines = (partialLine + value).split("\n");
      partialLine = lines.pop();
      for (const line of lines) {
        const object = JSON.parse(line);
        if (object.error) throw Object.assign(new Error(), object.error);
        yield object;
      }
    }
  } finally {
    clearTimeout(timer);
    controller.abort();
  }
}
