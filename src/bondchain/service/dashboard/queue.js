// The queue: who has how much of the cluster, and the runs that the viewer may see.

import { get, now } from "./api.js";
import { h } from "./dom.js";
import { capacity } from "./machines.js";
import {
  badge,
  card,
  count,
  date,
  duration,
  empty,
  figures,
  foreign,
  hasEnded,
  meter,
  muted,
  number,
  percent,
  progress,
  prose,
  sum,
  table,
} from "./parts.js";

const ROWS = 15;
const ORDER = ["paused", "running", "queued"];

const LISTS = {
  unfinished: {
    title: "In progress",
    none: "No run of yours is running or waiting.",
    columns: { Progress: "", Nodes: "number", Submitted: "number" },
    cells: (run) => [
      [meter(progress(run), `Progress of ${run.run}`), " ", percent(progress(run))],
      run.node_count || "–",
      ago(run.submitted_at),
    ],
  },
  ended: {
    title: "Ended",
    none: "None yet.",
    columns: { Gates: "number", Took: "number", Ended: "number" },
    cells: (run) => [
      run.gates_done < run.gate_count
        ? `${number(run.gates_done)} of ${number(run.gate_count)}`
        : number(run.gate_count),
      run.started_at ? duration(run.ended_at - run.started_at) : "–",
      ago(run.ended_at),
    ],
  },
};

export class QueuePage {
  title = "Queue";
  #rows = { unfinished: ROWS, ended: ROWS };
  #shares;
  #runs;
  #machines;
  #redraw;

  constructor(redraw) {
    this.#redraw = redraw;
  }

  async load() {
    [this.#shares, this.#runs, this.#machines] = await Promise.all([
      get("/queue"),
      get(`/runs?limit=${this.#rows.ended + 1}`), // One over, to learn whether there are more.
      get("/machines"),
    ]);
  }

  click({ dataset: { more } }) {
    if (!more) return;
    this.#rows[more] *= 3;
    this.#redraw();
  }

  draw() {
    const shares = this.#shares.toSorted((a, b) => b.threads - a.threads);
    const { threads, reachable, total } = capacity(this.#machines);
    const held = sum(shares, (share) => share.threads);
    const served = shares.filter((share) => share.running).length;
    const newestFirst = this.#runs.toReversed();
    const unfinished = newestFirst.filter((run) => !hasEnded(run));
    unfinished.sort((a, b) => ORDER.indexOf(a.state) - ORDER.indexOf(b.state));
    const ended = newestFirst.filter(hasEnded).sort((a, b) => b.ended_at - a.ended_at);
    return [
      h("h1", {}, "Queue"),
      figures(
        ["Running", number(sum(shares, (share) => share.running)), `for ${count(served, "researcher")}`],
        ["Waiting", number(sum(shares, (share) => share.waiting)), "queued or paused"],
        ["Threads given out", number(held), `${number(threads)} within reach`],
        ["Machines", number(reachable), `reachable, of ${number(total)}`],
      ),
      h(
        "div",
        { class: "columns" },
        h("div", {}, this.#list("unfinished", unfinished), this.#list("ended", ended)),
        card("Shares", muted("of all threads"), shareList(shares, Math.max(threads, held, 1))),
      ),
    ];
  }

  #list(kind, runs) {
    const { title, none, columns, cells } = LISTS[kind];
    const rows = runs
      .slice(0, this.#rows[kind])
      .map((run) => [runLink(run), foreign(run.owner), badge(run.state), ...cells(run)]);
    return card(
      title,
      null,
      rows.length ? table(title, { Run: "wide", Owner: "owner", State: "", ...columns }, rows) : empty(none),
      runs.length > rows.length && h("button", { type: "button", "data-more": kind }, "Show more"),
    );
  }
}

function runLink({ run, id, name, reason }) {
  return [
    h("a", { href: `#/runs/${id}`, class: "line" }, muted(run), " ", foreign(name)),
    reason && h("small", { class: "line muted", title: reason }, prose(reason)),
  ];
}

function ago(time) {
  const seconds = now() - time;
  const unit = [3600, 60].find((each) => seconds >= each);
  const words =
    seconds >= 2 * 86400 ? `${Math.floor(seconds / 86400)} days` : duration(seconds - (seconds % unit));
  return h("span", { title: date(time) }, unit ? `${words} ago` : "just now");
}

function shareList(shares, threads) {
  if (!shares.length) return empty("Nobody is using the cluster.");
  return h(
    "ul",
    { class: "shares" },
    shares.map(({ owner, running, waiting, threads: own }) =>
      h(
        "li",
        {},
        h("strong", { class: "line" }, foreign(owner)),
        h("span", {}, percent(own / threads)),
        meter(own / threads, `Share of ${owner}`),
        h("small", { class: "muted" }, `${count(own, "thread")} · ${running} running · ${waiting} waiting`),
      ),
    ),
  );
}
