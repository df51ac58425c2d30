// The final values of a run that is done. The coordinator writes the cells, as `bondchain result` does.

import { Refusal, get } from "./api.js";
import { h } from "./dom.js";
import { card, count, empty, foreign, muted, notice, number, prose, sentence, table } from "./parts.js";

const ROWS = 8;
const RETRY_MS = 10_000; // Putting a result together may be much work, also if it fails.
const TEXT_COLUMNS = { observable: "wide", member: "", circuit: "wide" };

/** Those of one result. A job whose result has changed needs a new one. */
export class Observables {
  #found = null;
  #whyMissing = "Only the leader can serve them";
  #askFromMs = 0;
  #rows = ROWS;

  /** The rest of the page does not wait for this. */
  async load(path, redraw) {
    if (performance.now() < this.#askFromMs) return;
    if (!this.#askFromMs) this.#whyMissing = "They are being put together";
    this.#askFromMs = Infinity;
    try {
      this.#found = await get(`${path}/observables`);
    } catch (error) {
      if (!(error instanceof Refusal)) throw error;
      if (error.status) this.#whyMissing = `They cannot be shown just now. ${sentence(error.message)}`;
      this.#askFromMs = performance.now() + (error.status ? RETRY_MS : 0);
    }
    redraw();
  }

  showMore() {
    this.#rows *= 4;
  }

  draw() {
    if (!this.#found) return card("Final values", null, empty(prose(this.#whyMissing), "."));
    const { values, warnings, notes, table: whole } = this.#found;
    const rows = whole.rows.slice(0, this.#rows).map((cells) => cells.map((cell) => foreign(cell.trim())));
    const columns = whole.heading.map((name) => [
      foreign(name.trim()),
      Object.hasOwn(TEXT_COLUMNS, name) ? TEXT_COLUMNS[name] : "number",
    ]);
    const shown = `${number(rows.length)} of ${count(whole.rows.length + whole.left_out, whole.heading[0])}`;
    const lacksErrors = values.length > 0 && !values.some(hasError);
    return card(
      "Observables",
      muted(lacksErrors ? `${shown}, at one bond cap and so with no error bars` : shown),
      warnings.map((warning) => notice("warning", "Warning:", prose(warning))),
      table("Observables", columns, rows),
      whole.rows.length > rows.length &&
        h("button", { type: "button", "data-more": "observables" }, "Show more"),
      h("p", { class: "muted notes" }, prose(notes.join(" "))),
    );
  }
}

const hasError = (value) => (value.standard_error ?? value.error_bar ?? value.not_converged_from) !== null;
