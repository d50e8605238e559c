// The sink's shards, as docs/worker-protocol.md gives them. An undivided sink is one, named `sink`.
import { gzipSync } from 'node:zlib';
import { range } from './util.js';

export const shardNames = (count: number) =>
  count === 1 ? ['sink'] : range(count).map((n) => `sink-${n + 1}-of-${count}`);

const crcs = new Map<string, number>();

/** Node 18 offers zlib's CRC-32 only in the trailer of a gzip stream. */
function crc32(text: string): number {
  const crc = crcs.get(text) ?? gzipSync(text).subarray(-8).readUInt32LE();
  crcs.set(text, crc);
  return crc;
}

export const homeOf = (job: string, shards: string[]) => shards[crc32(job) % shards.length];
