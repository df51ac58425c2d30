// A run over time, on one shared axis: the map of bond dimensions with its cuts, the events, and the error.
//
// Everything is placed in percent, so nothing needs drawing again when the window changes size.

import { h, s, update } from "./dom.js";
import { card, count, duration, muted, number, scientific } from "./parts.js";

const MAP_PIXELS = 1200; // Along time.
const MAP_ROWS = 150; // At most. Thinner rows flicker, as even and odd bonds often differ twofold.
const SHADES = 64;
const TIME_STEPS_S = [1, 2, 5, 10, 15, 30, 60, 120, 300, 600, 900, 1800, 3600, 7200, 14400, 21600, 43200];
const ROUNDING_POWER = -16;
const MOST_DECADES = 8;
const ARROWS = { ArrowLeft: [-1, 0], ArrowRight: [1, 0], ArrowUp: [0, -1], ArrowDown: [0, 1] };

const clamp = (value) => Math.max(0, Math.min(1, value));
const at = (share) => `${(100 * share).toFixed(2)}%`;
const multiples = (step, most) => Array.from({ length: Math.floor(most / step) + 1 }, (_, k) => k * step);
const roundStep = (least) =>
  [1, 2, 5, 10]
    .map((m) => m * 10 ** Math.floor(Math.log10(Math.max(1, least))))
    .find((step) => step >= least);

/** A path through points given as shares of the plot. */
const curve = (kind, path) =>
  s("svg", { viewBox: "0 0 1 1", preserveAspectRatio: "none" }, s("path", { class: kind, d: path }));
const sideLabel = (share, text) => s("text", { x: -8, y: at(share), class: "side" }, text);
const key = (kind, ...words) => h("span", { class: `key ${kind}` }, words);

export class Charts {
  showsCuts = true;
  #run;
  #frames;
  #events;
  #startS;
  #spanS;
  #pointer = null; // Shares of the map's width and height.

  show(run, frames, events, endS) {
    [this.#run, this.#frames, this.#events] = [run, frames, events];
    this.#startS = frames[0]?.time;
    this.#spanS = Math.max(endS - this.#startS, frames.at(-1)?.time - this.#startS, 0.1);
  }

  draw() {
    const scale = colourScale(this.#frames);
    const toggle = h(
      "button",
      { type: "button", "data-toggle": "cuts", "aria-pressed": this.showsCuts },
      key("cut", "Cuts"),
    );
    return card(
      "Bond dimension",
      h("div", { class: "legend" }, legend(scale), toggle),
      h(
        "div",
        { class: "charts" },
        this.#map(scale),
        this.#marks(),
        h(
          "div",
          { class: "heading" },
          h("h2", {}, "Truncation error"),
          h(
            "div",
            { class: "legend" },
            key("checkpoint", "Checkpoint"),
            key("restart", "Restart"),
            key("pause", "Paused"),
          ),
        ),
        this.#errors(),
      ),
    );
  }

  /** Read the map with the pointer or the arrow keys. */
  point(event) {
    const map = event.target.closest(".map");
    if (event.type !== "keydown") {
      const box = map?.getBoundingClientRect();
      this.#pointer =
        map && [(event.clientX - box.x) / box.width, (event.clientY - box.y) / box.height].map(clamp);
    } else if (map && event.key in ARROWS) {
      event.preventDefault();
      this.#pointer = (this.#pointer ?? [1, 0.5]).map((share, axis) =>
        clamp(share + ARROWS[event.key][axis] / 50),
      );
    } else this.#pointer = null;
    const reading = document.querySelector(".reading");
    if (reading) update(reading, this.#reading());
  }

  #x(time) {
    return clamp((time - this.#startS) / this.#spanS);
  }
  #y(site) {
    return (site - 0.5) / (this.#run.site_count - 1);
  } // Of the bond to its left.

  /** A frame shows how things had become, so it covers the time since the one before; unless nothing ran. */
  #stretches() {
    const starts = this.#events.filter(({ event }) => event === "restart").map(({ time }) => time);
    const edges = this.#frames.map(({ time }, k) => {
      const before = this.#frames[k - 1]?.time ?? time;
      return this.#x(starts.findLast((start) => before < start && start <= time) ?? before);
    });
    return this.#frames.map((frame, k) => ({ frame, from: edges[k], to: edges[k + 1] ?? 1 }));
  }

  #map(scale) {
    const { site_count: siteCount, cuts } = this.#run;
    const largest = Math.max(...this.#frames.at(-1).bonds);
    const stretches = this.#stretches();
    const label =
      `Bond dimension over site and time: lately at most ${largest}, with ${count(cuts.length, "cut")}. ` +
      "The arrow keys read values.";
    return h(
      "div",
      { class: "plot map", tabindex: 0, role: "application", "aria-label": label },
      paint(stretches, scale),
      s(
        "svg",
        { "aria-hidden": true },
        this.showsCuts && s("g", { class: cuts.length > 24 ? "many" : "" }, this.#cuts(stretches)),
        this.#interruptions(),
        multiples(roundStep(siteCount / 7), siteCount - 1).map((site) =>
          sideLabel(site / (siteCount - 1), number(site)),
        ),
        s("svg", { x: -48, y: "50%" }, s("text", { class: "axis", transform: "rotate(-90)" }, "site")),
      ),
      h("div", { class: "reading", "aria-live": "polite" }, this.#reading()),
    );
  }

  #cuts(stretches) {
    const y = (site) => this.#y(site).toFixed(4);
    const stays = stretches.flatMap(({ frame, from, to }) =>
      frame.cuts.map((cut) => `M${from.toFixed(4)} ${y(cut)}H${to.toFixed(4)}`),
    );
    const moves = stretches.slice(1).flatMap(({ frame: { cuts }, from }, k) => {
      const before = stretches[k].frame.cuts;
      if (before.length !== cuts.length) return [];
      return cuts.map((cut, n) => (cut === before[n] ? "" : `M${from.toFixed(4)} ${y(before[n])}V${y(cut)}`));
    });
    return [curve("moves", moves.join("")), curve("cuts", stays.join(""))];
  }

  #interruptions() {
    return [
      pauses(this.#events).map(([from, to]) =>
        s("rect", {
          class: "pause",
          x: at(this.#x(from)),
          width: at(this.#x(to) - this.#x(from)),
          height: "100%",
        }),
      ),
      this.#places("restart").map((x) => s("line", { class: "restart", x1: x, x2: x, y2: "100%" })),
    ];
  }

  /** Where such events fall, with those too close to tell apart taken as one. */
  #places(kind) {
    const shares = this.#events.filter(({ event }) => event === kind).map(({ time }) => this.#x(time));
    return [...new Map(shares.map((share) => [Math.round(200 * share), at(share)])).values()];
  }

  #marks() {
    const step =
      TIME_STEPS_S.find((seconds) => seconds >= this.#spanS / 7) ??
      86400 * roundStep(this.#spanS / 7 / 86400);
    return h(
      "div",
      { class: "plot marks" },
      s(
        "svg",
        { "aria-hidden": true },
        this.#places("checkpoint").map((x) => s("circle", { class: "checkpoint", cx: x, cy: 10, r: 3 })),
        multiples(step, this.#spanS).map((seconds) =>
          s("text", { class: "time", x: at(seconds / this.#spanS), y: 30 }, duration(seconds)),
        ),
      ),
    );
  }

  #errors() {
    const power = (frame) => Math.log10(frame.truncation_error);
    const top = Math.floor(Math.max(...this.#frames.map(power))) + 1;
    if (top <= ROUNDING_POWER) return h("p", { class: "muted" }, "Nothing but rounding has been discarded.");
    const frames = this.#frames.filter((frame) => power(frame) >= top - MOST_DECADES);
    const step = Math.ceil((top - Math.min(...frames.map(power))) / 4);
    const depth = step * Math.ceil((top - Math.min(...frames.map(power))) / step);
    const points = frames.map((frame) => `${this.#x(frame.time)} ${(top - power(frame)) / depth}`);
    const line = `M${points.join("L")}H1`;
    const label = `Truncation error over time, lately ${scientific(this.#frames.at(-1).truncation_error)}`;
    return h(
      "div",
      { class: "plot errors" },
      s(
        "svg",
        { role: "img", "aria-label": label },
        multiples(step, depth).map((down) => [
          s("line", { class: "rule", x2: "100%", y1: at(down / depth), y2: at(down / depth) }),
          sideLabel(down / depth, `1e${top - down}`),
        ]),
        curve("area", `${line}V1H${this.#x(frames[0].time)}Z`),
        this.#interruptions(),
        curve("error", line),
      ),
    );
  }

  #reading() {
    if (!this.#pointer) return [];
    const [x, y] = this.#pointer;
    const { frame } = this.#stretches().findLast(({ from }) => from <= x);
    const row = rowsOf(frame).findLast(({ from }) => from / frame.bonds.length <= y);
    const site = (column) => number(Math.floor((column * (this.#run.site_count - 1)) / frame.bonds.length));
    const when = `${duration(frame.time - this.#startS)} · ${count(frame.gates_done, "gate")}`;
    return [
      s(
        "svg",
        { "aria-hidden": true },
        s("line", { x1: at(x), x2: at(x), y2: "100%" }),
        s("line", { y1: at(y), y2: at(y), x2: "100%" }),
      ),
      h(
        "p",
        { class: x < 0.5 ? "right" : "left" },
        h("strong", {}, `Bond ${number(row.bond)}`),
        ` at sites ${site(row.from)}–${site(row.to)}`,
        h("br", {}),
        muted(`${when} · error ${scientific(frame.truncation_error)}`),
      ),
    ];
  }
}

/** Each [from, to] in which the run stood still. */
function pauses(events) {
  const spans = [];
  for (const { event, time } of events) {
    const isOpen = spans.at(-1)?.[1] === Infinity;
    if (!isOpen && ["paused", "suspended"].includes(event)) spans.push([time, Infinity]);
    if (isOpen && ["resumed", "restart"].includes(event)) spans.at(-1)[1] = time;
  }
  return spans;
}

/** Logarithmic, between powers of two. The few smallest bonds, at the start and the ends, do not stretch it. */
function colourScale(frames) {
  const bonds = Int32Array.from(frames.flatMap(rowsOf), (row) => row.bond).sort();
  const high = Math.max(1, Math.ceil(Math.log2(bonds.at(-1))));
  const low = Math.max(0, Math.min(high - 2, Math.floor(Math.log2(bonds[Math.floor(bonds.length / 10)]))));
  const context = new OffscreenCanvas(SHADES, 1).getContext("2d");
  const gradient = context.createLinearGradient(0, 0, SHADES, 0);
  const stops = getComputedStyle(document.body).getPropertyValue("--ramp").split(",");
  stops.forEach((colour, k) => gradient.addColorStop(k / (stops.length - 1), colour.trim()));
  context.fillStyle = gradient;
  context.fillRect(0, 0, SHADES, 1);
  const shades = new Uint32Array(context.getImageData(0, 0, SHADES, 1).data.buffer);
  return {
    low,
    high,
    shade: (bond) => shades[Math.round((SHADES - 1) * clamp((Math.log2(bond) - low) / (high - low)))],
  };
}

function legend({ low, high }) {
  return h("span", { class: "scale" }, low ? `≤ ${2 ** low}` : 1, h("i", {}), number(2 ** high));
}

/** The largest bond in each row of the map, and which of the frame's columns the row covers. */
function rowsOf({ bonds }) {
  const step = Math.ceil(bonds.length / MAP_ROWS);
  return multiples(step, bonds.length - 1).map((from) => {
    const to = Math.min(from + step, bonds.length);
    return { from, to, bond: Math.max(...bonds.slice(from, to)) };
  });
}

function paint(stretches, scale) {
  const image = new ImageData(MAP_PIXELS, rowsOf(stretches[0].frame).length);
  const pixels = new Uint32Array(image.data.buffer);
  for (const { frame, from, to } of stretches) {
    const [left, right] = [from, to].map((share) => Math.round(share * MAP_PIXELS));
    rowsOf(frame).forEach(({ bond }, row) =>
      pixels.fill(scale.shade(bond), row * MAP_PIXELS + left, row * MAP_PIXELS + right),
    );
  }
  const canvas = h("canvas", { width: image.width, height: image.height });
  canvas.getContext("2d").putImageData(image, 0, 0);
  return canvas;
}
