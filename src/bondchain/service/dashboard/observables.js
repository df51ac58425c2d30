// The final values of a run that is done, each with its error bar if it has one.

import { Refusal, get } from "./api.js";
import { h } from "./dom.js";
import { card, count, foreign, muted, notice, number, scientific, table } from "./parts.js";

const ROWS = 8;

export class Observables {
  #found = null;
  #rows = ROWS;

  /** Only once, since a result never changes. The rest of the page does not need it to succeed. */
  async load(path) {
    try {
      this.#found ??= await get(`${path}/observables`);
    } catch (error) {
      if (!(error instanceof Refusal)) throw error;
    }
  }

  showMore() {
    this.#rows *= 4;
  }

  draw() {
    if (!this.#found) return null;
    const { values, count: total, warnings } = this.#found;
    const hasBars = values.some((each) => barText(each));
    const rows = values
      .slice(0, this.#rows)
      .map((each) => [foreign(each.name), valueText(each), ...(hasBars ? [estimateText(each), barText(each)] : [])]);
    const ofErrors = hasBars && { "Error estimate": "number", "Error bar": "number" };
    const columns = { Observable: "wide", Value: "number", ...ofErrors };
    const shown = `${number(rows.length)} of ${count(total, "observable")}`;
    return card(
      "Observables",
      muted(hasBars ? shown : `${shown}, at one bond cap and so with no error bars`),
      warnings.map((warning) => notice("warning", "Warning:", foreign(warning))),
      table("Observables", columns, rows),
      values.length > rows.length && h("button", { type: "button", "data-more": "observables" }, "Show more"),
    );
  }
}

function valueText({ value, not_converged_from: layer }) {
  return layer === null ? value.toFixed(10) : muted(value.toFixed(10));
}

function estimateText({ error_estimate: estimate }) {
  return estimate === null ? "" : scientific(estimate);
}

function barText({ error_bar: bar, not_converged_from: layer }) {
  if (layer !== null) return `not converged from layer ${number(layer)}`;
  return bar === null ? "" : `± ${scientific(bar)}`;
}
