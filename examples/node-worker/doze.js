import { setTimeout as sleep } from 'node:timers/promises';

const LOOK_EVERY_MS = 1000;

/**
 * Sleeps until this long has passed by either clock. Timers alone would miss the time for which
 * the machine is suspended. Returns whether the signal cut it short.
 * @param {number} ms
 * @param {AbortSignal} [signal]
 */
export async function doze(ms, signal) {
  const wallEndMs = Date.now() + ms;
  const endMs = performance.now() + ms;
  for (let leftMs = ms; leftMs > 0; ) {
    if (await sleep(Math.min(leftMs, LOOK_EVERY_MS), false, { signal }).catch(() => true))
      return true;
    leftMs = Math.min(endMs - performance.now(), wallEndMs - Date.now());
  }
  return false;
}
