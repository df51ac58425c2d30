// Numbers in words, and the small pieces that the pages share.

import { h } from "./dom.js";

const decimal = new Intl.NumberFormat("en", { maximumFractionDigits: 1 });
const calendar = new Intl.DateTimeFormat(undefined, { dateStyle: "medium", timeStyle: "medium" });

export const number = (value) => decimal.format(value);
export const count = (value, noun) => `${number(value)} ${noun}${value === 1 ? "" : "s"}`;
export const percent = (share) => `${Math.floor(100 * share + 1e-9)}%`;
export const scientific = (value) => (value ? value.toExponential(1).replace("e+0", "") : "0");
export const date = (time) => calendar.format(1000 * time);
export const sentence = (text) => text.charAt(0).toUpperCase() + text.slice(1);
export const sum = (items, amount) => items.reduce((total, item) => total + amount(item), 0);

export const hasEnded = (run) => ["done", "failed", "cancelled"].includes(run.state);
export const progress = (run) => (run.gate_count ? run.gates_done / run.gate_count : +(run.state === "done"));

/** The two largest units: "45 s", "3 min 20 s", "50 h 2 min". */
export function duration(seconds) {
  const whole = Math.max(0, Math.round(seconds));
  const [large, largeUnit, small, smallUnit] =
    whole < 3600 ? [whole / 60, "min", whole % 60, "s"] : [whole / 3600, "h", (whole / 60) % 60, "min"];
  const words = [
    [large, largeUnit],
    [small, smallUnit],
  ].filter(([amount]) => amount >= 1);
  return words.map(([amount, unit]) => `${Math.floor(amount)} ${unit}`).join(" ") || "0 s";
}

/** What somebody else wrote: kept from reordering or overflowing the text around it. */
export const foreign = (text) => h("bdi", {}, text);
/** A message of the coordinator, which puts commands between backticks. */
export const prose = (text = "") =>
  foreign(text.split(/`([^`]+)`/).map((part, at) => (at % 2 ? h("code", {}, part) : part)));
export const muted = (...children) => h("span", { class: "muted" }, children);
export const badge = (state) => h("span", { class: "badge", "data-state": state }, state);
export const meter = (share, label) => h("progress", { max: 1, value: share, "aria-label": label });
export const notice = (tone, title, ...rest) =>
  h("p", { class: `notice ${tone}` }, h("strong", {}, title), " ", rest);
export const empty = (...children) => h("p", { class: "empty" }, children);

export const card = (title, aside, ...children) =>
  h("section", { class: "card" }, h("div", { class: "heading" }, h("h2", {}, title), aside), children);

/** A row of headline figures, each [name, value, note]. */
export const figures = (...items) =>
  h(
    "dl",
    { class: "figures" },
    items.map(([name, value, note]) =>
      h("div", {}, h("dt", {}, name), h("dd", { class: "value" }, value), h("dd", { class: "muted" }, note)),
    ),
  );

/** `columns` maps each heading to the class of its cells. If headings may repeat, it is a list of pairs. */
export function table(label, columns, rows) {
  const pairs = Array.isArray(columns) ? columns : Object.entries(columns);
  return h(
    "div",
    { class: "scroll", tabindex: 0, role: "region", "aria-label": label },
    h(
      "table",
      {},
      h(
        "thead",
        {},
        h(
          "tr",
          {},
          pairs.map(([name, kind]) => h("th", { scope: "col", class: kind }, name)),
        ),
      ),
      h(
        "tbody",
        {},
        rows.map((cells) =>
          h(
            "tr",
            {},
            cells.map((cell, at) => h("td", { class: pairs[at]?.[1] }, cell)),
          ),
        ),
      ),
    ),
  );
}
