// The chart of the midpoint's candles, and of the best bid and ask.

import { byId, show } from "../shared/dom.js";
import { candlesOf, lengthOf } from "./candles.js";
import { choiceOf } from "./controls.js";
import { samplesOf, stepOf } from "./samples.js";
import { state } from "./state.js";

const MARGIN = { top: 10, right: 64, bottom: 24 };
/** Browsers slow the timers of a hidden tab, so a longer pause than this is drawn as a gap. */
const GAP_MS = 10_000;

/**
 * @param {string} tag
 * @param {Record<string, string | number>} attributes
 */
function shape(tag, attributes, text = "") {
  const element = document.createElementNS("http://www.w3.org/2000/svg", tag);
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, String(value));
  element.textContent = text;
  return element;
}

/**
 * Round prices that enclose these.
 * @param {number[]} prices
 */
function levelsAround(prices) {
  const low = Math.min(...prices);
  const high = Math.max(...prices);
  const rough = Math.max(high - low, high / 500) / 4;
  const power = 10 ** Math.floor(Math.log10(rough));
  const step = power * ([1, 2, 5].find((digit) => digit * power >= rough) ?? 10);
  const first = Math.max(Math.ceil(low / step) - 1, 0);
  return Array.from(
    { length: Math.floor(high / step) + 2 - first },
    (_, at) => (first + at) * step,
  );
}

export function paintChart() {
  const { width, height } = byId("chart").getBoundingClientRect();
  const span = Number(choiceOf("span"));
  const samples = samplesOf(state.market, span);
  const prices = samples.flatMap(([, ...sides]) => sides.filter((price) => price !== null));
  const candles = candlesOf(state.market, span);
  prices.push(...candles.flatMap(({ high, low }) => [high, low]));
  if (!prices.length) {
    return show("chart", [
      shape("text", { x: "50%", y: "50%", "text-anchor": "middle" }, "No prices yet"),
    ]);
  }

  const right = width - MARGIN.right;
  const bottom = height - MARGIN.bottom;
  const levels = levelsAround(prices);
  const lowest = Math.min(...levels);
  const now = Date.now();
  // A new market has little to show, so the chart widens to its span as time passes.
  const start = Math.min(candles[0]?.time ?? now, samples[0]?.[0] ?? now, now - 10 * stepOf(span));
  /** @param {number} time */
  const x = (time) => Math.round((right * (time - start)) / (now - start));
  /** @param {number} price */
  const y = (price) =>
    Math.round(
      bottom - ((bottom - MARGIN.top) * (price - lowest)) / (Math.max(...levels) - lowest),
    );

  const grid = levels.flatMap((level) => [
    shape("line", { x1: 0, x2: right, y1: y(level), y2: y(level) }),
    shape(
      "text",
      { x: right + 10, y: y(level) + 4 },
      level.toLocaleString("en-US", { maximumSignificantDigits: 8 }),
    ),
  ]);
  const times = ["start", "middle", "end"].map((anchor, at) => {
    const time = start + ((now - start) * at) / 2;
    return shape(
      "text",
      { x: x(time), y: height - 4, "text-anchor": anchor },
      new Date(time)[span > 1440 ? "toLocaleDateString" : "toLocaleTimeString"]("en-GB"),
    );
  });
  const bars = candles.flatMap(({ time, open, high, low, close }) => {
    const [from, to] = [x(time), x(Math.min(time + lengthOf(span) * 60_000, now))];
    const tone = close < open ? "candle bad" : "candle good";
    /** @param {number} width @param {number} one @param {number} other */
    const bar = (width, one, other) =>
      shape("rect", {
        class: tone,
        x: (from + to - width) / 2,
        y: y(Math.max(one, other)),
        width,
        height: Math.max(Math.abs(y(one) - y(other)), 1),
      });
    return [bar(1, high, low), bar(Math.max(0.7 * (to - from), 1), open, close)];
  });

  /**
   * A price holds until the next one, so its line has steps.
   * @param {string} tone
   * @param {1 | 2} side
   */
  function line(tone, side) {
    const strokes = samples.map((point, at) => {
      const price = point[side];
      const before = samples[at - 1];
      if (price === null) return "";
      const isJoined = before?.[side] && point[0] - before[0] < 2 * stepOf(span) + GAP_MS;
      return isJoined ? `H${x(point[0])}V${y(price)}` : `M${x(point[0])} ${y(price)}h0`;
    });
    const last = samples.at(-1);
    const tip = last?.[side]
      ? [shape("circle", { class: tone, cx: x(last[0]), cy: y(last[side]), r: 3.5 })]
      : [];
    return [shape("path", { class: tone, d: strokes.join("") }), ...tip];
  }
  show("chart", [...grid, ...times, ...bars, ...line("good", 1), ...line("bad", 2)]);
}
