// A card with a current value and a line chart of its recent samples.
import { formatDecimal, getElement } from "./dom.js";

const MIN_WINDOW_MS = 30000;
const MAX_WINDOW_MS = 600000;
// The line has a gap between samples that are further apart.
const MAX_SAMPLE_INTERVAL_MS = 3500;
// A linear scale would flatten values that are this many times below the peak, as after an import.
const MAX_LINEAR_RATIO = 30;

function needsLogarithmicScale(values) {
  const positiveValues = values.filter((value) => value > 0).sort((left, right) => left - right);
  const lowerDecile = positiveValues[Math.floor(positiveValues.length / 10)];
  return positiveValues.at(-1) > MAX_LINEAR_RATIO * lowerDecile;
}

// Returns round bounds around `values`, and a function that formats a value between them.
function chooseScale(values, startsAtZero) {
  const low = startsAtZero ? 0 : Math.min(...values);
  const high = Math.max(...values);
  const exponent = Math.floor(Math.log10(high - low || Math.abs(high) / 100 || 1));
  const step = 10 ** exponent;
  return {
    minimum: Math.floor(low / step) * step,
    maximum: (Math.floor(high / step) + 1) * step,
    formatValue: (value) =>
      value.toLocaleString("en-US", {
        maximumFractionDigits: Math.min(20, Math.max(0, -exponent)),
      }),
  };
}

export class Chart {
  constructor(id, { startsAtZero = true } = {}) {
    this.card = getElement(id);
    this.startsAtZero = startsAtZero;
    this.samples = [];
    this.card.append(getElement("chart-template").content.cloneNode(true));
    const plot = this.card.querySelector("svg");
    plot.addEventListener("pointerleave", () => this.setText(".cursor", ""));
    plot.addEventListener("pointermove", (event) => {
      const { left, width } = plot.getBoundingClientRect();
      const sample = this.samples.find(({ x }) => x >= 100 * (event.clientX - left) / width);
      this.setText(".cursor", sample ? sample.text : "");
    });
  }

  setText(selector, text) {
    this.card.querySelector(selector).textContent = text;
  }

  // `value` is an integer or an exact decimal string. Only the line uses its rounded value.
  addSample(value, caption) {
    const sample = { time: performance.now(), value: Number(value), text: formatDecimal(value) };
    this.samples = [...this.samples, sample].filter(
      ({ time }) => sample.time - time <= MAX_WINDOW_MS,
    );
    this.card.classList.remove("stale");
    this.setText(".value", sample.text);
    this.setText(".caption", caption);
    this.drawLine(sample.time);
  }

  markStale() {
    this.card.classList.add("stale");
  }

  drawLine(now) {
    const windowMs = Math.max(MIN_WINDOW_MS, now - this.samples[0].time);
    const values = this.samples.map(({ value }) => value);
    const { minimum, maximum, formatValue } = chooseScale(values, this.startsAtZero);
    const isLogarithmic = this.startsAtZero && needsLogarithmicScale(values);
    const getHeight = (value) =>
      isLogarithmic
        ? Math.log1p(value) / Math.log1p(maximum)
        : (value - minimum) / (maximum - minimum || 1);
    const segments = [];
    let previousTime = -Infinity;
    for (const sample of this.samples) {
      sample.x = 100 - 100 * (now - sample.time) / windowMs;
      sample.y = 100 - 100 * getHeight(sample.value);
      if (sample.time - previousTime > MAX_SAMPLE_INTERVAL_MS) segments.push([]);
      segments.at(-1).push(sample);
      previousTime = sample.time;
    }
    const formatLine = (segment) => `M${segment.map(({ x, y }) => `${x},${y}`).join(" ")}`;
    const formatArea = (segment) => `${formatLine(segment)}V100H${segment[0].x}Z`;
    this.card.querySelector(".line").setAttribute("d", segments.map(formatLine).join(""));
    this.card.querySelector(".area").setAttribute("d", segments.map(formatArea).join(""));
    this.setText(".minimum", formatValue(minimum));
    this.setText(".maximum", formatValue(maximum));
    const seconds = Math.round(windowMs / 1000);
    const duration = seconds < 120 ? `${seconds} s` : `${Math.round(seconds / 60)} min`;
    this.setText(".window", `${isLogarithmic ? "logarithmic scale, " : ""}last ${duration}`);
  }
}
