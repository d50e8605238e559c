// Shows the page that the address names, and keeps it fresh.
import { readLineage, readSites, signIn } from "./api.js";
import { html, patch } from "./dom.js";
import { moments, record } from "./history.js";
import { lineagePage } from "./lineage.js";
import { overview } from "./overview.js";
import { empty, route } from "./parts.js";
import { sitePage } from "./site.js";

const REFRESH_MS = 1000;

/** @type {{job: string, lineage?: Lineage, problem?: string} | undefined} */
let trace;

const address = () => new URLSearchParams(location.hash.slice(1));

/** @type {(selector: string) => Element} */
const find = (selector) => /** @type {Element} */ (document.querySelector(selector));

/** @type {(error: unknown) => string} */
const explain = (error) => (error instanceof Error ? error.message : String(error));

/** @type {(problem: string) => void} */
function notify(problem) {
  find("#notice").textContent = problem;
  document.body.classList.toggle("stale", problem !== "");
}

/** @returns {Child} */
function page() {
  if (trace) {
    return trace.lineage
      ? lineagePage(trace.lineage, Number(address().get("until") ?? NaN))
      : empty(trace.problem ?? "Fetching and checking every record…");
  }
  const now = moments.at(-1);
  const site = address().get("site");
  return now && (site ? sitePage(now, site) : overview(now, moments));
}

function draw() {
  patch(find("main"), html("main", {}, page()));
  // Once it has been dragged, a slider no longer follows its attribute.
  const slider = document.querySelector("main input");
  if (slider instanceof HTMLInputElement) slider.value = slider.defaultValue;
}

/** @type {(job: string) => Promise<void>} */
async function startTrace(job) {
  /** @type {NonNullable<typeof trace>} */
  const started = { job };
  trace = started;
  draw();
  try {
    started.lineage = await readLineage(job);
  } catch (error) {
    started.problem = explain(error);
  }
}

async function navigate() {
  const secret = address().get("key");
  if (secret) {
    history.replaceState(null, "", "#");
    // If it is refused, so is the next refresh, which says what to do.
    await signIn(secret).catch(() => undefined);
  }
  const job = address().get("job");
  if (!job) trace = undefined;
  else if (job !== trace?.job) await startTrace(job);
  draw();
}

async function refresh() {
  try {
    if (!document.hidden) {
      record(await readSites());
      notify("");
      if (!trace) draw();
    }
  } catch (error) {
    notify(explain(error));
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
document.addEventListener("input", ({ target }) => {
  if (trace && target instanceof HTMLInputElement && target.type === "range") {
    history.replaceState(null, "", route({ job: trace.job, until: target.value }));
    draw();
  }
});
addEventListener("hashchange", () => void navigate());
await navigate();
await refresh();
