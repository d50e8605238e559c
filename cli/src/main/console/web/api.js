// Talks to ConsoleServer. The key is kept for this port alone, and only while a tab is open.

const STOPPED = "The console has stopped. Run `custody console` again, and open its new link.";
const LATE = "The console has not answered for 10 s.";
const VOID =
  "This tab's link is void, as the console was started again. Open the link that it printed.";
const OVERVIEW_PATIENCE_MS = 10_000;

const OTHER_TABS_PATIENCE_MS = 500;

const key = () => sessionStorage.getItem("key");

// A tab that a Ctrl-click opens has no storage of its opener's, so it asks this port's other tabs.
const tabs = new BroadcastChannel("key");
tabs.addEventListener("message", ({ data }) => {
  if (data === null && key()) tabs.postMessage(key());
});

/** @type {() => Promise<void>} */
export const borrowKey = () =>
  new Promise((resolve) => {
    if (key()) {
      resolve();
      return;
    }
    tabs.addEventListener("message", ({ data }) => {
      if (typeof data === "string" && !key()) signIn(data).then(resolve, () => undefined);
    });
    tabs.postMessage(null);
    setTimeout(resolve, OTHER_TABS_PATIENCE_MS);
  });

/** @type {(path: string, secret: string | null, signal?: AbortSignal) => Promise<unknown>} */
async function get(path, secret, signal) {
  const response = await fetch(`/api/${path}`, {
    headers: { Authorization: `Bearer ${secret ?? ""}` },
    signal: signal ?? null,
  }).catch(() => {
    throw new Error(signal?.aborted ? LATE : STOPPED);
  });
  if (response.status === 401 && key()) throw new Error(VOID);
  /** @type {unknown} */
  const body = await response.json();
  if (!response.ok) throw new Error(/** @type {{message: string}} */ (body).message);
  return body;
}

/** @type {(secret: string) => Promise<void>} */
export async function signIn(secret) {
  sessionStorage.setItem("key", String(await get("key", secret)));
}

/** @type {(inDetail: string) => Promise<Reading[]>} */
export const readSites = (inDetail) =>
  /** @type {Promise<Reading[]>} */ (
    get(
      `overview?${encodeURIComponent(inDetail)}`,
      key(),
      AbortSignal.timeout(OVERVIEW_PATIENCE_MS),
    )
  );

/** @type {(job: string, signal: AbortSignal) => Promise<Lineage>} */
export const readLineage = (job, signal) =>
  /** @type {Promise<Lineage>} */ (get(`lineage?${encodeURIComponent(job)}`, key(), signal));

/** @type {(job: string, signal: AbortSignal) => Promise<HistoryRow[] | string>} */
export const readHistory = (job, signal) =>
  /** @type {Promise<HistoryRow[] | string>} */ (
    get(`history?${encodeURIComponent(job)}`, key(), signal)
  );
