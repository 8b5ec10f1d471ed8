// A plot of the last few minutes, with the figures of one second above it: the
// latest that has any, or the one under the pointer.

import { el, svg } from "./dom.js";
import { briefCount, clock, count, duration } from "./format.js";

/**
 * @typedef {import("./server.js").Second} Second
 * @typedef {{label: string, tone: string, key: keyof import("./server.js").Figures}} Line
 * @typedef {{ticks: number[], share: (value: number) => number}} Axis share is 0 at the bottom and 1 at the top
 * @typedef {object} Scale
 * @property {(values: number[]) => Axis} fit
 * @property {(value: number) => boolean} has whether a value is a measurement
 * @property {(value: number) => string} figure
 * @property {(value: number) => string} tick
 */

/** @type {Scale} */
export const rates = {
  fit(values) {
    const half = Math.max(2, ...values) * 0.52;
    const decade = 10 ** Math.floor(Math.log10(half));
    const step = Math.ceil(half / decade) * decade;
    return { ticks: [0, step, 2 * step], share: (value) => value / (2 * step) };
  },
  has: () => true,
  figure: count,
  tick: briefCount,
};

/** The node does not tell longer waits apart. */
const LONGEST_BOUND_MS = 1_000_000;

/**
 * Logarithmic, because one failover is a thousand times a usual wait. A wait of
 * 0 stands for a second with no requests.
 * @type {Scale}
 */
export const waits = {
  fit(values) {
    const low = Math.floor(Math.log10(Math.min(1, ...values)));
    const high = Math.ceil(Math.log10(Math.max(10, ...values)));
    const ticks = Array.from({ length: high - low + 1 }, (_, i) => 10 ** (low + i));
    return { ticks: ticks.filter((ms) => ms >= 0.1), share: (value) => (Math.log10(value) - low) / (high - low) };
  },
  has: (value) => value > 0,
  figure: (ms) => (ms >= LONGEST_BOUND_MS ? `${duration(ms)} or more` : duration(ms)),
  tick: duration,
};

const MARGIN = { left: 44, top: 6, bottom: 18 };

export class Plot {
  /** @type {Second[]} oldest first */
  #seconds = [];
  /** @type {number | null} */
  #pointerX = null;
  #when = el("span", "muted");
  #legend = el("div", "legend");
  #canvas = svg("svg", { role: "img" });

  /**
   * @param {string} title
   * @param {Scale} scale
   * @param {Line[]} lines the first is drawn on top
   */
  constructor(title, scale, lines) {
    this.scale = scale;
    this.lines = lines;
    this.element = el("section", "plot", el("h2", "", title, this.#when), this.#legend, this.#canvas);
    this.#canvas.setAttribute("aria-label", title);
    this.#canvas.onpointermove = (event) => this.#point(event.clientX - this.#canvas.getBoundingClientRect().left);
    this.#canvas.onpointerleave = () => this.#point(null);
    new ResizeObserver(() => this.#draw()).observe(this.#canvas);
  }

  /** @param {Second[]} seconds oldest first */
  show(seconds) {
    this.#seconds = seconds;
    this.#draw();
  }

  /** @param {number | null} x */
  #point(x) {
    this.#pointerX = x;
    this.#draw();
  }

  #draw() {
    const { scale, lines } = this;
    const seconds = this.#seconds;
    const latest = seconds.at(-1);
    if (!latest) {
      return;
    }
    const minutes = Math.max(1, Math.ceil((latest.unix - seconds[0].unix) / 60));
    const { width, height } = this.#canvas.getBoundingClientRect();
    const floor = height - MARGIN.bottom;
    const axis = scale.fit(lines.flatMap((line) => seconds.map((s) => s[line.key])).filter(scale.has));
    /** @param {Second} s */
    const x = (s) => width - ((latest.unix - s.unix) / (60 * minutes)) * (width - MARGIN.left);
    /** @param {number} value */
    const y = (value) => floor - axis.share(value) * (floor - MARGIN.top);

    const grid = axis.ticks.flatMap((tick) => [
      svg("line", { x1: MARGIN.left, x2: width, y1: y(tick), y2: y(tick) }),
      svg("text", { x: MARGIN.left - 6, y: y(tick) + 3.5, "text-anchor": "end" }, scale.tick(tick)),
    ]);
    const measured = seconds.filter((s) => scale.has(s[lines[0].key]));
    const paths = lines.flatMap(({ key, tone }) => {
      // A line breaks at a second with no measurement, and one that stands alone is a dot.
      const steps = measured.map((s, i) => `${measured[i - 1]?.unix === s.unix - 1 ? "L" : "M"}${x(s)},${y(s[key])}`);
      const alone = measured.filter((s, i) => measured[i - 1]?.unix !== s.unix - 1 && measured[i + 1]?.unix !== s.unix + 1);
      return [svg("path", { class: tone, d: steps.join("") }), ...alone.map((s) => svg("circle", { class: tone, cx: x(s), cy: y(s[key]), r: 2.5 }))];
    });
    const pointerX = this.#pointerX;
    const pointed = pointerX === null ? undefined : seconds.find((s) => x(s) >= pointerX);
    const secondWidth = (width - MARGIN.left) / (60 * minutes);
    this.#canvas.replaceChildren(
      ...seconds.filter((s) => s.partial).map((s) => svg("rect", { x: x(s) - secondWidth, y: MARGIN.top, width: secondWidth, height: floor - MARGIN.top })),
      ...grid,
      svg("text", { x: MARGIN.left, y: height - 2 }, `${minutes} min ago`),
      svg("text", { x: width, y: height - 2, "text-anchor": "end" }, clock(latest.unix * 1000)),
      ...(pointed ? [svg("line", { class: "cursor", x1: x(pointed), x2: x(pointed), y1: 0, y2: floor })] : []),
      ...paths.reverse(),
    );
    const shown = pointed ?? measured.at(-1) ?? latest;
    const when = pointed || shown !== latest ? [`at ${clock(shown.unix * 1000)}`] : [];
    this.#when.textContent = [...when, ...(shown.partial ? ["some nodes only"] : [])].join(", ");
    this.#showFigures(shown);
  }

  /** @param {Second} second */
  #showFigures(second) {
    const figures = this.lines.map(({ key, label, tone }) => {
      const figure = this.scale.has(second[key]) ? this.scale.figure(second[key]) : "–";
      return el("div", "", el("b", "", figure), el("span", `dot ${tone}`, label));
    });
    this.#legend.replaceChildren(...figures);
  }
}
