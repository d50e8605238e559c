import { createHash, randomInt } from 'node:crypto';
import { setTimeout as sleep } from 'node:timers/promises';

export { sleep };

export const chance = (probability: number) => Math.random() < probability;
export const pick = <T>(items: readonly T[]): T => items[randomInt(items.length)];
export const range = (count: number) => Array.from({ length: count }, (_, index) => index);
export const bytes = (base64: string) => Buffer.from(base64, 'base64');

export function sha256(...parts: (Buffer | string)[]): Buffer {
  return parts.reduce((hash, part) => hash.update(part), createHash('sha256')).digest();
}

export function shuffled<T>(items: readonly T[]): T[] {
  const left = [...items];
  return items.map(() => left.splice(randomInt(left.length), 1)[0]);
}

export function groupBy<T>(items: Iterable<T>, key: (item: T) => string): Map<string, T[]> {
  const groups = new Map<string, T[]>();
  for (const item of items) {
    const group = groups.get(key(item)) ?? [];
    group.push(item);
    groups.set(key(item), group);
  }
  return groups;
}

export function once<T>(make: () => T): () => T {
  let made: T | undefined;
  return () => (made ??= make());
}

export function must<T>(value: T | null | undefined, what = 'a value'): T {
  if (value === undefined || value === null) throw new Error(`missing ${what}`);
  return value;
}

/** Polls until there is a truthy answer, and throws if there is none in time. */
export async function until<T>(
  what: string,
  poll: () => Promise<T | undefined | false>,
  seconds = 180,
) {
  const deadline = Date.now() + seconds * 1000;
  while (Date.now() < deadline) {
    const answer = await poll();
    if (answer) return answer;
    await sleep(200);
  }
  throw new Error(`waited ${seconds} s for ${what}`);
}

/** Throws if the work has not ended in time. The work itself goes on. */
export function within<T>(seconds: number, what: string, work: Promise<T>): Promise<T> {
  const late = sleep(seconds * 1000).then(() => {
    throw new Error(`waited ${seconds} s for ${what}`);
  });
  return Promise.race([work, late]);
}

/** Starts the action at a fixed rate, whether or not earlier ones have ended. */
export async function steadily(
  perSecond: number,
  going: () => boolean,
  action: (slot: number) => Promise<unknown>,
): Promise<void> {
  const started = [];
  for (let slot = Date.now(); going(); slot += 1000 / perSecond) {
    if (slot > Date.now()) await sleep(slot - Date.now());
    started.push(action(slot));
  }
  await Promise.all(started);
}

export const jsonLines = <T>(text: string): T[] =>
  text
    .split('\n')
    .filter(Boolean)
    .map((line) => JSON.parse(line));

const began = Date.now();

export function say(text: string): void {
  console.error(`${((Date.now() - began) / 1000).toFixed(1).padStart(6)} s  ${text}`);
}
