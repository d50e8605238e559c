// Talks to ConsoleServer. The key is kept for this tab and this port alone.

/** @type {(path: string, secret?: string) => Promise<unknown>} */
async function get(path, secret = sessionStorage.getItem("key") ?? "") {
  const response = await fetch(`/api/${path}`, {
    headers: { Authorization: `Bearer ${secret}` },
  }).catch(() => {
    throw new Error("The console has stopped. Run `custody console` again.");
  });
  /** @type {unknown} */
  const body = await response.json();
  if (!response.ok) throw new Error(/** @type {{message: string}} */ (body).message);
  return body;
}

/** @type {(secret: string) => Promise<void>} */
export async function signIn(secret) {
  sessionStorage.setItem("key", String(await get("key", secret)));
}

export const readSites = () => /** @type {Promise<Reading[]>} */ (get("overview"));

/** @type {(job: string) => Promise<Lineage>} */
export const readLineage = (job) =>
  /** @type {Promise<Lineage>} */ (get(`lineage?${encodeURIComponent(job)}`));
