import { sha256 } from './util.js';

/** A job with a state of this size finishes at `LAST_STEP`. The others never do. */
export const SHORT_LIVED_BYTES = 64;
export const LAST_STEP = 6;
export const STEP_MS = 2000;

/** The hash of the state of `job/HashChain.java` after 0, 1, ... `steps` steps. */
export function stateHashes(first: Buffer, steps: number): Buffer[] {
  const hashes = [sha256(first)];
  const rest = first.subarray(32);
  for (let step = 0; step < steps; step++) hashes.push(sha256(hashes[step], rest));
  return hashes;
}
