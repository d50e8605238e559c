// Talks to ConsoleServer. The key is kept for this tab and this port alone.

const STOPPED = "The console has stopped. Run `custody console` again, and open its new link.";
const VOID =
  "This tab's link is void, as the console was started again. Open the link that it printed.";
const OVERVIEW_PATIENCE_MS = 10_000;

const key = () => sessionStorage.getItem("key");

/** @type {(path: string, secret: string | null, signal?: AbortSignal) => Promise<unknown>} */
async function get(path, secret, signal) {
  const response = await fetch(`/api/${path}`, {
    headers: { Authorization: `Bearer ${secret ?? ""}` },
    signal: signal ?? null,
  }).catch(() => {
    throw new Error(STOPPED);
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

/** @type {(job: string) => Promise<Lineage>} */
export const readLineage = (job) =>
  /** @type {Promise<Lineage>} */ (get(`lineage?${encodeURIComponent(job)}`, key()));

/** @type {(job: string) => Promise<HistoryRow[] | string>} */
export const readHistory = (job) =>
  /** @type {Promise<HistoryRow[] | string>} */ (get(`history?${encodeURIComponent(job)}`, key()));
