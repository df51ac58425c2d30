// Signing in, choosing a page, and keeping it fresh.
//
// A page has a `title`, `load()` to ask for what is new, and `draw()` to give its elements. It may have
// `isStale` (what it holds is not the leader's word).

import { Refusal, endSession, get, keyToKeep, now, token } from "./api.js";
import { h, update } from "./dom.js";
import { MachinesPage } from "./machines.js";
import { date, empty, foreign, notice, prose, sentence } from "./parts.js";
import { QueuePage } from "./queue.js";
import { RunPage } from "./run.js";

const REST_S = 2;
const REST_PER_SECOND_WAITED = 4; // So that viewers leave a struggling coordinator alone.
const LONGEST_REST_S = 30;
const LIVE_FOR_S = REST_S + 3; // From when the page asked for what it shows.
const CHECK_AGE_EVERY_S = 0.25;

const element = (id) => document.getElementById(id);
let visit = null; // The page on show, when it last loaded, and the timer of its next refresh.

function choosePage() {
  const [, name, detail = ""] = location.hash.split("/");
  if (name === "runs" && /^r\d{1,18}(-[a-z]{6})?$/.test(detail)) return new RunPage(detail, draw);
  if (name === "machines") return new MachinesPage();
  if (!name || (name === "runs" && !detail)) return new QueuePage(draw);
  const words = name === "runs" ? "is no run's id, which is such as r12 or r12-kqxwbd." : "is no page.";
  const what = name === "runs" ? detail : location.hash;
  return {
    title: "Not found",
    load: () => get("/me"),
    draw: () => [empty(foreign(what), ` ${words} `, h("a", { href: "#/" }, "Go to the queue"), ".")],
  };
}

function begin(refusal = "") {
  clearTimeout(visit?.timer);
  visit = token.get() ? { page: choosePage(), liveUntilMs: Date.now() + 1000 * LIVE_FOR_S } : null;
  document.body.dataset.state = visit ? "loading" : "signed-out";
  document.title = "bondchain";
  element("sign-in").hidden = Boolean(visit);
  element("refusal").textContent = refusal;
  for (const id of ["page", "banner", "user"]) element(id).replaceChildren();
  for (const link of document.querySelectorAll("nav a")) {
    link.ariaCurrent = link.hash === (location.hash || "#/") ? "page" : null;
  }
  element(visit ? "page" : "token").focus({ preventScroll: true });
  scrollTo(0, 0);
  if (visit) refresh(visit);
}

function signOut(refusal) {
  token.forget();
  begin(refusal);
}

function draw() {
  if (!visit?.loadedAt) return;
  document.title = `${visit.page.title} · bondchain`;
  const focused = document.activeElement.closest("#page a")?.hash;
  update(element("page"), visit.page.draw().filter(Boolean));
  if (focused && document.activeElement.hash !== focused) followLink(focused);
}

/** Elements are updated in place, so a link that has the focus may have become another run's. */
function followLink(hash) {
  const same = [...element("page").querySelectorAll("a")].find((link) => link.hash === hash);
  (same ?? element("page")).focus({ preventScroll: true });
}

/** One refresh at a time, and none while the tab is hidden. */
async function refresh(own) {
  own.timer = null;
  if (document.hidden) return;
  own.isAsking = true;
  const beganMs = Date.now(); // Unlike performance.now(), it goes on while the computer sleeps.
  const refusal = await load(own);
  const leader = refusal?.status === 503 || own.page.isStale ? await findLeader() : null;
  own.isAsking = false;
  if (own !== visit) return;
  const waitedS = (Date.now() - beganMs) / 1000;
  const usualWaitS = Math.min(waitedS, own.waitedS ?? 0); // One slow answer is no struggle.
  const restS = Math.max(REST_S, Math.min(LONGEST_REST_S, REST_PER_SECOND_WAITED * usualWaitS));
  own.waitedS = waitedS;
  own.liveUntilMs = beganMs + 1000 * LIVE_FOR_S;
  own.timer = setTimeout(refresh, 1000 * restS, own);
  show(refusal, leader);
  checkAge();
}

/** "Live" goes by the age of what is shown, whether the page waits for an answer, rests or is hidden. */
function checkAge() {
  const isOld = visit && Date.now() > visit.liveUntilMs;
  if (isOld && document.body.dataset.state !== "stale") warn("This page has had no fresh answer.");
}

async function load(own) {
  try {
    await own.page.load();
    own.loadedAt = now();
    if (!own.page.isStale) own.caller ??= await get("/me");
    return null;
  } catch (error) {
    if (error instanceof Refusal) return error;
    throw error;
  }
}

async function findLeader() {
  const coordinators = await get("/coordinators").catch(() => []);
  return coordinators.find((each) => each.leading && /^https?:\/\//.test(each.url));
}

function show(refusal, leader) {
  if (refusal?.status === 401) return signOut(`${sentence(refusal.message)}.`);
  if ([403, 404].includes(refusal?.status)) {
    visit.loadedAt = null;
    update(element("page"), [empty(prose(sentence(refusal.message)), ".")]);
    return announce("live");
  }
  draw();
  element("user").textContent = visit.caller?.user ?? "";
  if (refusal?.status === 0) warn("This coordinator does not answer.", "Runs do not depend on this page.");
  else if (leader) {
    const link = h(
      "a",
      { href: `${leader.url}/${location.hash}` },
      "Go to the leader, ",
      foreign(leader.name),
    );
    warn("This coordinator is a follower.", link, ".");
  } else if (refusal)
    warn("The cluster cannot say how things stand.", prose(sentence(refusal.message)), ".");
  else if (visit.page.isStale)
    warn("No coordinator leads.", "One is being chosen, or most of them are down.");
  else announce("live");
}

function warn(title, ...advice) {
  const age = visit.page.isStale ? "may be out of date" : `is from ${date(visit.loadedAt ?? 0)}`;
  announce("stale", notice("warning", title, visit.loadedAt && `What you see ${age}. `, advice));
}

function announce(state, ...banner) {
  document.body.dataset.state = state;
  element("pulse").textContent = state === "live" ? "Live" : "Not live";
  update(element("banner"), banner);
}

element("sign-in").addEventListener("submit", async (event) => {
  event.preventDefault();
  const typed = element("token").value.trim();
  element("token").value = "";
  try {
    token.set(await keyToKeep(typed));
  } catch (error) {
    if (!(error instanceof Refusal)) throw error;
    return signOut(error.status ? `${sentence(error.message)}.` : "This coordinator does not answer.");
  }
  begin();
});
element("sign-out").addEventListener("click", async () => {
  const ending = endSession(token.get());
  signOut("");
  if (!(await ending) && !visit)
    element("refusal").textContent = "This tab has forgotten its key, but the coordinator could not be told.";
});
element("page").addEventListener("click", (event) => {
  const button = event.target.closest("button");
  if (button) visit?.page.click?.(button);
});
for (const kind of ["pointermove", "pointerleave", "keydown"]) {
  element("page").addEventListener(kind, (event) => visit?.page.point?.(event));
}
addEventListener("hashchange", () => begin());
document.addEventListener("visibilitychange", () => {
  checkAge();
  if (!visit || visit.isAsking) return;
  clearTimeout(visit.timer);
  refresh(visit);
});
matchMedia("(prefers-color-scheme: dark)").addEventListener("change", draw);
setInterval(checkAge, 1000 * CHECK_AGE_EVERY_S);
begin();
