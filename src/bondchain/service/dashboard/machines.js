// The machines, how busy each node is, and the coordinators.

import { get, now } from "./api.js";
import { h, s } from "./dom.js";
import {
  badge,
  card,
  count,
  empty,
  figures,
  foreign,
  muted,
  number,
  percent,
  prose,
  sum,
  table,
} from "./parts.js";

const RUNS_NAMED = 6;

const answering = (machines) =>
  machines.flatMap((machine) => machine.nodes).filter((node) => node.responsive);
const gibibytes = (nodes) => `${number(sum(nodes, (node) => node.memory_bytes) / 2 ** 30)} GiB`;

export function capacity(machines) {
  const expected = machines.filter((machine) => !["gone", "revoked"].includes(machine.state));
  return {
    threads: sum(answering(machines), (node) => node.threads),
    reachable: expected.filter((machine) => machine.reachable).length,
    total: expected.length,
  };
}

export class MachinesPage {
  title = "Machines";
  #machines;
  #coordinators;
  #samples = new Map(); // By node: its count of busy seconds, when that was, and its load since the one before.

  async load() {
    [this.#machines, this.#coordinators] = await Promise.all([
      get("/machines?stale=true"),
      get("/coordinators"),
    ]);
    this.isStale = !(await get("/health")).leading;
    this.#samples = new Map(
      answering(this.#machines).map(({ name, busy_s: busyS, threads }) => {
        const before = this.#samples.get(name);
        const load = before && threads ? (busyS - before.busyS) / (now() - before.at) / threads : 0;
        return [name, { busyS, at: now(), load: Math.max(0, Math.min(1, load)), isKnown: Boolean(before) }];
      }),
    );
  }

  draw() {
    const { threads, reachable, total } = capacity(this.#machines);
    const nodes = answering(this.#machines);
    const busy = sum(nodes, (node) => node.threads * this.#samples.get(node.name).load);
    const isKnown = threads && [...this.#samples.values()].some((sample) => sample.isKnown);
    const troubledFirst = this.#machines.toSorted(
      (a, b) => (stateOf(a) === "serving") - (stateOf(b) === "serving"),
    );
    return [
      h("h1", {}, "Machines"),
      figures(
        ["Reachable", number(reachable), `of ${count(total, "machine")}`],
        ["Threads", number(threads), `in ${count(nodes.length, "node")}`],
        ["Busy", isKnown ? percent(busy / threads) : "–", "time spent computing"],
        ["Memory", gibibytes(nodes), "in all"],
      ),
      total
        ? h(
            "ul",
            { class: "machines" },
            troubledFirst.map((machine) => this.#machine(machine)),
          )
        : empty("No machine has joined yet."),
      card(
        "Coordinators",
        null,
        table(
          "Coordinators",
          { Name: "", State: "", Address: "", Store: "wide" },
          this.#coordinators.map(({ name, leading, processes, url, store }) => [
            foreign(name),
            badge(leading ? "leading" : processes.length ? "following" : "unreachable"),
            foreign(url),
            prose(store || "–"),
          ]),
        ),
      ),
    ];
  }

  #machine(machine) {
    const { name, nodes, disk_error: diskError } = machine;
    const runs = [...new Set(nodes.flatMap((node) => node.runs))];
    const silent = nodes.filter((node) => !node.responsive).map((node) => node.name);
    return h(
      "li",
      { class: "card" },
      h("div", { class: "heading" }, h("h2", { class: "line" }, foreign(name)), badge(stateOf(machine))),
      h(
        "div",
        { class: "nodes" },
        nodes.filter((node) => node.threads).map((node) => this.#node(node)),
      ),
      h(
        "small",
        { class: "muted" },
        `${count(
          sum(nodes, (node) => node.threads),
          "thread",
        )} · ${gibibytes(nodes)}`,
      ),
      h(
        "small",
        { class: "runs" },
        runs.slice(0, RUNS_NAMED).map((run) => h("a", { href: `#/runs/${run}` }, run)),
        runs.length > RUNS_NAMED && muted(`and ${runs.length - RUNS_NAMED} more`),
      ),
      silent.length > 0 && h("small", { class: "fault" }, "No answer from ", foreign(silent.join(", "))),
      diskError && h("small", { class: "fault" }, foreign(diskError)),
    );
  }

  #node({ name, responsive }) {
    const load = this.#samples.get(name)?.load ?? 0;
    const label = `${name}: ${responsive ? `${percent(load)} busy` : "no answer"}`;
    return s(
      "svg",
      { role: "img", "aria-label": label, class: responsive ? "" : "silent" },
      s("title", {}, label),
      s("rect", { y: percent(1 - load), width: "100%", height: "100%" }),
    );
  }
}

function stateOf({ state, reachable, disk_error: diskError }) {
  if (state === "gone" || state === "revoked") return state;
  return !reachable ? "unreachable" : diskError ? "disk failing" : state;
}
