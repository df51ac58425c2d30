// One run: how far it is, why it waits, its charts and its history.

import { get, now } from "./api.js";
import { Charts } from "./charts.js";
import { h } from "./dom.js";
import { Observables } from "./observables.js";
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
  notice,
  number,
  percent,
  progress,
  prose,
  scientific,
  sentence,
  table,
} from "./parts.js";

const EVENT_PAGES_AT_ONCE = 5;
const ROWS = 8;
const LONG_TASK_S = 3; // Shorter ones would come and go with every refresh.

/** The figure that warnings go by. Runs of release 0.1 have none. */
function fidelityNote({ log_fidelity_pessimistic: log }) {
  if (log === null) return "summed over gates";
  return `pessimistic fidelity ${Number(Math.exp(log).toPrecision(3))}`;
}

const NO_CAP = 2 ** 20; // What a run with only a threshold has.
const FIRST_FOOTING = 2 ** 31; // From this number on, a rung is one of a climb: see results/ladder.py.

const limitsOf = (cap, threshold) => (threshold ? `threshold ${scientific(threshold)}` : `cap ${number(cap)}`);

/** A largest bond of 0 says that the cluster knows neither figure. */
function stateFigures(run, peak) {
  const cap = run.max_bond < NO_CAP ? `cap ${number(run.max_bond)}` : "no cap";
  if (!run.largest_bond)
    return [
      ["Largest bond", "unknown", cap],
      ["Truncation error", "unknown", ""],
    ];
  return [
    ["Largest bond", number(run.largest_bond), `peak ${number(peak)}, ${cap}`],
    ["Truncation error", scientific(run.truncation_error), fidelityNote(run)],
  ];
}

function savedMembers(run) {
  if (run.shots_done !== null) return ["Shots saved", number(run.shots_done), `of ${number(run.shot_count)}`];
  const unit = run.shot_count ? " circuits or groups of shots" : "";
  return ["Members saved", number(run.members_done), `of ${number(run.member_count)}${unit}`];
}

function whyNoMap(run) {
  if (run.member_count) return "Lists, sweeps and shots have no picture.";
  return hasEnded(run) ? "No picture was saved." : "The picture begins with the first gates.";
}

/** The share of the present phase that is done. A run that has no phase shows that of its gates. */
function progressFigure(run) {
  const isInGates = run.phase === null || run.phase === "gates";
  const [title, share] = isInGates ? ["Progress", progress(run)] : [sentence(run.phase), run.phase_done];
  const gates = `${number(run.gates_done)} of ${count(run.gate_count, "gate")}`;
  return [title, [percent(share), meter(share, title)], gates];
}

/** The rungs that have ended, each with its least certain value, and what is likely to come. */
function ladderCard({ ladder, climb }) {
  if (!ladder?.tolerance || !climb) return null;
  const rows = climb.rungs.map(({ layer, largest_bar: bar, worst, ...rung }) => {
    const name = limitsOf(rung.max_bond, rung.threshold) + (rung.widest ? `, bond ${number(rung.widest)}` : "");
    if (rung.given_up) return [name, "", muted(`given up at layer ${number(layer)}`), ""];
    if (!worst) return [name, "", muted("no rung to compare with"), ""];
    const value = foreign(`${worst[0]} = ${worst[1].toPrecision(6)}`);
    const estimate = rung.largest_estimate === null ? "" : scientific(rung.largest_estimate);
    return [name, estimate, bar === null ? "not converged" : scientific(bar), value];
  });
  if (climb.next_cap) rows.push([limitsOf(climb.next_cap, climb.next_threshold), "", muted("under way"), ""]);
  const estimated = climb.estimate_met_at ? "; the estimates meet it" : "";
  const columns = { Rung: "", "Largest estimate": "", "Largest error bar": "", "Least certain": "wide" };
  const open = climb.next_cap ? "not met yet" : "the result will tell";
  const verdict = { true: "met", false: "not met", null: open }[climb.tolerance_met];
  const byWhat = ladder.trust === "estimate" ? " by the error estimates" : "";
  const likely = climb.likely_cap ? `, may need cap ${number(climb.likely_cap)}` : "";
  return card(
    `Tolerance ${scientific(ladder.tolerance)}`,
    muted(verdict + byWhat + likely + estimated),
    table("Rungs", columns, rows),
  );
}

/** The oldest tasks that have been under way for a while. While those last, little else on the page moves. */
function longTasksCard({ long_tasks: tasks }) {
  const long = tasks.filter((task) => task.elapsed_s >= LONG_TASK_S);
  if (!long.length) return null;
  const rows = long.slice(0, ROWS).map(({ work, site, layer, elapsed_s: elapsedS, done }) => {
    const name = `${sentence(work)} at site ${number(site)}`;
    return [name, number(layer), duration(elapsedS), percent(done), meter(done, name)];
  });
  return card(
    "Long tasks",
    long.length > ROWS && muted(`the ${ROWS} oldest`),
    table("Long tasks", { Task: "", Layer: "", "So far": "", Done: "", Progress: "wide" }, rows),
  );
}

function lendersCard({ lenders }) {
  if (!lenders.length) return null;
  const text = `Parts of its large gates are computed by ${lenders.join(", ")}.`;
  return card("Group members", muted(count(lenders.length, "node")), h("p", {}, text));
}

export class RunPage {
  #path;
  #status;
  #redraw;
  #frames = [];
  #events = [];
  #rows = ROWS;
  #isCaughtUp = false;
  #charts = new Charts();
  #observables = null;

  constructor(id, redraw) {
    this.#path = `/runs/${id}`;
    this.#redraw = redraw;
  }

  get title() {
    return `${this.#status.run} ${percent(progress(this.#status))}`;
  }
  get isStale() {
    return this.#status?.stale;
  }

  /** Events only grow, and so do the frames of one rung until it is done. So only new ones are asked for. */
  async load() {
    const status = await get(`${this.#path}?stale=true`);
    const hasChanged = (...fields) => fields.some((field) => status[field] !== this.#status?.[field]);
    const hasOtherRung = status.climb?.next_number !== this.#status?.climb?.next_number || hasChanged("max_bond");
    const hasOtherEnd = hasOtherRung || hasChanged("state", "ended_at");
    const mayHaveOtherFrames = hasOtherRung || hasChanged("stale") || (hasOtherEnd && status.state === "done");
    let frames = mayHaveOtherFrames ? [] : this.#frames;
    if (mayHaveOtherFrames || hasOtherEnd || hasChanged("largest_bond") || !hasEnded(status)) {
      const after = frames.at(-1)?.time ?? 0;
      frames = [...frames, ...(await get(`${this.#path}/timeline?stale=true&after=${after}`))];
    }
    const news = await this.#loadEvents();
    [this.#status, this.#frames] = [status, frames];
    this.#charts.show(status, frames, this.#events, status.ended_at ?? now());
    if (hasOtherEnd || news.some(({ event }) => event === "done"))
      this.#observables = status.state === "done" ? new Observables() : null;
    if (!status.stale) this.#observables?.load(this.#path, this.#redraw);
  }

  /** Returns the new ones. */
  async #loadEvents() {
    const knownCount = this.#events.length;
    for (let page = 0; page < EVENT_PAGES_AT_ONCE; page++) {
      const after = this.#events.at(-1)?.serial ?? 0;
      const { events, more } = await get(`${this.#path}/events?stale=true&after=${after}`);
      this.#events.push(...events);
      this.#isCaughtUp = !more;
      if (!more) break;
    }
    return this.#events.slice(knownCount);
  }

  click({ dataset: { more, toggle } }) {
    if (more === "observables") this.#observables.showMore();
    else if (more) this.#rows *= 4;
    if (toggle) this.#charts.showsCuts = !this.#charts.showsCuts;
    if (more || toggle) this.#redraw();
  }

  point(event) {
    this.#charts.point(event);
  }

  draw() {
    const run = this.#status;
    const state = run.stale && !hasEnded(run) ? "unknown" : run.state; // Only the leader knows that it runs.
    const peak = Math.max(run.largest_bond, ...this.#frames.map((frame) => Math.max(...frame.bonds)));
    return [
      h(
        "div",
        { class: "title" },
        h("h1", { class: "line", title: run.name }, foreign(run.name || run.run)),
        badge(state),
      ),
      h(
        "p",
        { class: "subtitle muted" },
        run.id,
        " · ",
        foreign(run.owner),
        ` · ${run.member_count ? "up to " : ""}${count(run.site_count, "site")}`,
        run.nodes.length > 0 && ` on ${count(run.nodes.length, "node")}`,
        ` · submitted ${date(run.submitted_at)}`,
      ),
      h(
        "div",
        { role: "status", id: "notices" },
        run.reason &&
          state !== "unknown" &&
          notice(
            { paused: "warning", failed: "bad" }[state] ?? "",
            `${sentence(state)}:`,
            prose(run.reason),
            ".",
          ),
        run.warnings.map((warning) => notice("warning", "Warning:", prose(warning), ".")),
      ),
      figures(
        progressFigure(run),
        this.#time(state),
        ...(run.member_count
          ? [savedMembers(run)]
          : [...stateFigures(run, peak), ["Checkpoints", number(run.checkpoint_count), saved(run)]]),
      ),
      ladderCard(run),
      this.#observables?.draw(),
      this.#frames.length ? this.#charts.draw() : card("Bond dimension", null, empty(whyNoMap(run))),
      longTasksCard(run),
      lendersCard(run),
      this.#history(),
    ];
  }

  #time(state) {
    const run = this.#status;
    const restarts = count(run.restart_count, "restart");
    const took = run.started_at && duration((run.ended_at ?? now()) - run.started_at);
    if (hasEnded(run)) return ["Took", took || "–", restarts];
    const note = took ? `${took} so far, ${restarts}` : "not started";
    if (state !== "running") return ["Time left", "–", note];
    if (run.time_left_s === null) return ["Time left", "–", note];
    return ["Time left", `${run.is_slowing ? "≥" : "≈"} ${duration(roughly(run.time_left_s))}`, note];
  }

  #history() {
    const groups = grouped(this.#events);
    const rows = groups
      .slice(-this.#rows)
      .reverse()
      .map((group) => [
        muted(date(group.at(-1).time)),
        describe(group, this.#status),
        prose(group.findLast((each) => each.reason)?.reason),
      ]);
    return card(
      "History",
      this.#isCaughtUp
        ? this.#events[0]?.serial > 1 && muted("the oldest events are no longer kept")
        : muted("still loading"),
      table("History", { When: "", What: "", Why: "wide" }, rows),
      groups.length > rows.length && h("button", { type: "button", "data-more": "events" }, "Show more"),
    );
  }
}

function roughly(seconds) {
  const step = seconds < 60 ? 1 : seconds < 300 ? 10 : seconds < 7200 ? 60 : 600;
  return step * Math.ceil(seconds / step);
}

function saved(run) {
  if (run.saved_gate_index === null) return hasEnded(run) ? "none is kept" : "none saved yet";
  return `gate ${number(run.saved_gate_index)}, on ${count(run.saved_on_machines, "machine")}`;
}

/** Routine events in a row become one group, or they would bury every pause within seconds. */
function grouped(events) {
  const isRoutine = (each) => ["checkpoint", "layout"].includes(each?.event);
  const groups = [];
  for (const event of events) {
    if (isRoutine(event) && isRoutine(groups.at(-1)?.[0])) groups.at(-1).push(event);
    else groups.push([event]);
  }
  return groups;
}

/** The number of a ladder's member is its cap. That of a list's is its place, or -1 for all the small ones. */
function nameOfMember(member, { member_count: memberCount }) {
  if (!memberCount) return member < FIRST_FOOTING ? `bond cap ${number(member)}` : "a rung";
  if (member < 0) return "small members";
  return member < memberCount ? `member ${number(member)}` : "a shot that was set apart";
}

function describe(group, run) {
  if (group.length > 1) {
    const checkpoints = group.filter(({ event }) => event === "checkpoint").length;
    const layouts = group.length - checkpoints;
    const parts = [checkpoints && count(checkpoints, "checkpoint"), layouts && count(layouts, "new layout")];
    return parts.filter(Boolean).join(" and ");
  }
  const [{ event, gate_index: gate, max_bond: cap, threshold, member }] = group;
  const words = {
    checkpoint: `Checkpoint at gate ${number(gate)}`,
    restart: `Restarted from gate ${number(gate)}`,
    retired: `Retired the checkpoint at gate ${number(gate)}`,
    member_started: `Began ${nameOfMember(member ?? cap, run)}`,
    rung_ended: threshold ? `Threshold ${scientific(threshold)} ended` : `Bond cap ${number(cap)} ended`,
    layout: "New layout",
    lenders: "Lenders changed",
    repaired: "Copies made again",
    thinned: "An older checkpoint made room on a disk",
    taken_back: "Files that were given up came back",
    adopted: "Later work was found on the disks",
  };
  const lacksMember = member !== null && !cap && event !== "submitted";
  const whichMember = lacksMember ? ` (${nameOfMember(member, run)})` : "";
  return (words[event] ?? sentence(event.replaceAll("_", " "))) + whichMember;
}
