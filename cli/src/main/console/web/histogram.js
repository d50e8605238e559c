// Reads the API's histograms of durations.
import { duration, sum } from "./parts.js";

/**
 * The bucket that holds this share of the durations, in words.
 * @type {(times: Histogram | undefined, share: number) => string}
 */
export function percentile(times, share) {
  const { bounds_ms = [], counts = [] } = times ?? {};
  const all = sum(counts);
  if (all === 0) return "–";
  const bound = bounds_ms.find((_, i) => sum(counts.slice(0, i + 1)) >= share * all);
  return bound ? `≤ ${duration(bound)}` : `> ${duration(bounds_ms.at(-1) ?? 0)}`;
}

/**
 * What was added between two readings. There is no answer if the counts began again.
 * @type {(now: Histogram, before: Histogram) => Histogram | undefined}
 */
export function since(now, before) {
  const counts = now.counts.map((count, i) => Number(count) - Number(before.counts[i]));
  return counts.every((count) => count >= 0) ? { ...now, counts } : undefined;
}

/** @type {(all: (Histogram | undefined)[]) => Histogram | undefined} */
export function merged(all) {
  const first = all.find(Boolean);
  return (
    first && { ...first, counts: first.counts.map((_, i) => sum(all.map((it) => it?.counts[i]))) }
  );
}
