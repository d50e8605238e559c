// Shows the page that the address names, and keeps it fresh.
import { borrowKey, readHistory, readLineage, readSites, signIn } from "./api.js";
import { html, patch } from "./dom.js";
import { moments, record } from "./history.js";
import { lineagePage } from "./lineage.js";
import { overview } from "./overview.js";
import { empty, prose, route } from "./parts.js";
import { sitePage } from "./site.js";
import { stepsPanel } from "./steps.js";

const REFRESH_MS = 1000;
const LATE_MS = 2000;
const LATE = "The console is not answering, so what is shown here may no longer be true.";

/** @type {{job: string, lineage?: Lineage, problem?: string, steps?: HistoryRow[] | string} | undefined} */
let trace;

/** A browser has only six connections to the console, so an old lookup must give its own up. */
let lookup = new AbortController();

/** Why there is no fresh reading, if there is none. */
let failure = "";
let isLate = false;

const address = () => new URLSearchParams(location.hash.slice(1));

/** @type {(selector: string) => Element} */
const find = (selector) => /** @type {Element} */ (document.querySelector(selector));

/** @type {(error: unknown) => string} */
const explain = (error) => (error instanceof Error ? error.message : String(error));

/** @returns {Child} */
function page() {
  // Old readings would say that all is well. A lineage that was checked stays true.
  const notice =
    (failure || isLate) &&
    html(
      "p",
      { id: "notice", class: "verdict bad", role: "alert", "data-key": "notice" },
      prose(failure || LATE),
    );
  return [notice, (!failure || trace?.lineage) && view()];
}

/** @returns {Child} */
function view() {
  if (trace) {
    return trace.lineage
      ? [
          lineagePage(trace.lineage, Number(address().get("until") ?? NaN)),
          trace.lineage.records.length > 0 && stepsPanel(trace.steps ?? "Reading…"),
        ]
      : empty(trace.problem ?? "Fetching and checking every record…");
  }
  const now = moments.at(-1);
  const site = address().get("site");
  return now && (site ? sitePage(now, site) : overview(now, moments));
}

function draw() {
  const focused = document.activeElement;
  patch(find("main"), html("main", {}, page()));
  // An element loses the focus when its row moves.
  if (focused instanceof HTMLElement || focused instanceof SVGElement)
    focused.focus({ preventScroll: true });
  // Once it has been dragged, a slider no longer follows its attribute.
  const slider = document.querySelector("main input");
  if (slider instanceof HTMLInputElement) slider.value = slider.defaultValue;
}

/** @type {(job: string) => Promise<void>} */
async function startTrace(job) {
  /** @type {NonNullable<typeof trace>} */
  const started = { job };
  trace = started;
  lookup.abort();
  lookup = new AbortController();
  draw();
  void readHistory(job, lookup.signal)
    .catch(explain)
    .then((steps) => {
      started.steps = steps;
      if (trace === started) draw();
    });
  try {
    started.lineage = await readLineage(job, lookup.signal);
  } catch (error) {
    started.problem = explain(error);
  }
}

/** @type {(from?: string) => Promise<void>} */
async function navigate(from = location.href) {
  const asked = address();
  const secret = asked.get("key");
  if (secret) {
    // A link that names no view leaves the tab on the one that it was trying to show.
    const wanted = asked.size > 1 ? asked : new URLSearchParams(new URL(from).hash.slice(1));
    wanted.delete("key");
    history.replaceState(null, "", route(Object.fromEntries(wanted)));
    trace = undefined;
    // If it is refused, so is the next refresh, which says what to do.
    await signIn(secret).catch(() => undefined);
  } else {
    await borrowKey();
  }
  const job = address().get("job");
  /** @type {HTMLInputElement} */ (find("#search input")).value = job ?? "";
  if (!job) trace = undefined;
  else if (job !== trace?.job) await startTrace(job);
  draw();
}

async function refresh() {
  if (!document.hidden) {
    const before = failure;
    const lateness = setTimeout(() => {
      isLate = !trace && moments.length > 0;
      if (isLate) draw();
    }, LATE_MS);
    try {
      record(await readSites(address().get("site") ?? ""));
      failure = "";
    } catch (error) {
      moments.length = 0;
      failure = explain(error);
    }
    clearTimeout(lateness);
    isLate = false;
    if (!trace || failure !== before) draw();
  }
  setTimeout(() => void refresh(), REFRESH_MS);
}

find("#search").addEventListener("submit", (event) => {
  event.preventDefault();
  trace = undefined; // Asking again checks again.
  history.pushState(
    null,
    "",
    route({ job: /** @type {HTMLInputElement} */ (find("#search input")).value.trim() }),
  );
  void navigate();
});
document.addEventListener("click", ({ target }) => {
  if (trace && target instanceof Element && target.id === "check-again") {
    void startTrace(trace.job).then(draw);
  }
});
document.addEventListener("input", ({ target }) => {
  if (trace && target instanceof HTMLInputElement && target.type === "range") {
    history.replaceState(null, "", route({ job: trace.job, until: target.value }));
    draw();
  }
});
addEventListener("hashchange", ({ oldURL }) => void navigate(oldURL));
await navigate();
await refresh();
