// docs/formats.md, written out. Each function throws on evidence that does not verify.
import { ok } from 'node:assert';
import { createPublicKey, verify } from 'node:crypto';
import { api, type Bundle, type Certificate, type CustodyRecord, type Site } from '../api.js';
import { bytes, must, sha256 } from '../util.js';

export interface Roster {
  site: Site;
  version: number;
  keys: string[];
}

export const leafHash = (leaf: Buffer) => sha256(Buffer.of(0), leaf);
const nodeHash = (left: Buffer, right: Buffer) => sha256(Buffer.of(1), left, right);
const leftSize = (leaves: number) => 2 ** (Math.ceil(Math.log2(leaves)) - 1);

export function encodeRecord(record: CustodyRecord): Buffer {
  return api.CustodyRecord.serialize(
    Object.fromEntries(Object.entries(record).filter(([, v]) => v)),
  );
}

/** A field that is unknown, repeated, padded or empty makes a record longer than it need be. */
export function checkEncoding(raw: Buffer): void {
  const record = api.CustodyRecord.deserialize(raw);
  ok(record.format === 1 && encodeRecord(record).length === raw.length, 'a malformed record');
}

function parseKey(key: string) {
  const [, name, id, material] = must(/^([^+]+)\+([0-9a-f]{8})\+(.+)$/.exec(key), 'a key');
  ok(bytes(material)[0] === 1, 'not an Ed25519 key');
  ok(sha256(`${name}\n`, bytes(material)).toString('hex', 0, 4) === id, 'a wrong key id');
  const x = bytes(material).toString('base64url', 1);
  const publicKey = createPublicKey({ key: { kty: 'OKP', crv: 'Ed25519', x }, format: 'jwk' });
  return { name, id, publicKey };
}

function checkSignature(key: string, text: string, signature: Buffer): void {
  ok(verify(null, Buffer.from(text), parseKey(key).publicKey, signature), `not signed by ${key}`);
}

/** Gives a note's text, and which of the keys signed it. */
export function openNote(note: string, keys: string[]): { text: string; signers: string[] } {
  const [, text, lines] = must(/^(.*\n)\n((?:— \S+ \S+\n)+)$/s.exec(note), 'a note');
  const signers = lines
    .trimEnd()
    .split('\n')
    .map((line) => {
      const [, name, signed] = line.split(' ');
      const id = bytes(signed).toString('hex', 0, 4);
      const key = must(
        keys.find((key) => key.startsWith(`${name}+${id}+`)),
        `the key ${name}`,
      );
      checkSignature(key, text, bytes(signed).subarray(4));
      return key;
    });
  return { text, signers };
}

export function openRoster(note: string, zones: Site[]): Roster {
  const shape = /^custody-roster\/v1\nzone (\S+)\nversion (\d+)\nquorum (\d+)\n((?:key \S+\n)+)\n/;
  const [, zone, version, quorum, lines] = must(shape.exec(note), 'a roster');
  const site = must(
    zones.find(({ name }) => name === zone),
    `the zone ${zone}`,
  );
  openNote(note, [site.rootKey]);
  const keys = lines
    .trimEnd()
    .split('\n')
    .map((line) => line.slice('key '.length));
  ok(new Set(keys.map((key) => key.slice(-44))).size === keys.length, 'a key listed twice');
  ok(+quorum === (keys.length >> 1) + 1, 'a quorum that is no majority');
  return { site, version: +version, keys };
}

export function rosterOf(rosters: Roster[], zone: string, version: number): Roster {
  const roster = rosters.find((each) => each.site.name === zone && each.version === version);
  return must(roster, `roster ${version} of ${zone}`);
}

export function checkQuorum({ site, keys }: Roster, signers: string[]): void {
  ok(new Set(signers).size === signers.length, 'a signer counted twice');
  ok(signers.length > keys.length / 2, 'too few signers');
  ok(!signers.some((key) => site.revokedKeys?.includes(key)), 'a revoked signer');
}

export function checkInForce({ site, version }: Roster, record: CustodyRecord): void {
  ok(record.zone === site.name, `a record of ${record.zone} certified by ${site.name}`);
  for (const retired of site.retiredRosters ?? []) {
    ok(version > +retired.version || record.timeMs <= +retired.timeMs, 'a retired roster');
  }
}

export function checkCertificate(certificate: Certificate, rosters: Roster[]): Roster {
  const { zone, size, root, signatures } = certificate;
  const roster = rosterOf(rosters, zone, certificate.rosterVersion);
  for (const { keyIndex, signature } of signatures) {
    checkSignature(roster.keys[keyIndex], `custody/${zone}\n${size}\n${root}\n`, bytes(signature));
  }
  checkQuorum(
    roster,
    signatures.map(({ keyIndex }) => roster.keys[keyIndex]),
  );
  return roster;
}

export function checkBundleProof({ certificate, indexes, records, proof }: Bundle): void {
  const hashes = bytes(proof);
  let taken = 0;
  let next = 0;
  const subtree = (from: number, size: number): Buffer => {
    if (!(indexes[next] < from + size)) return hashes.subarray(32 * taken, 32 * ++taken);
    if (size === 1) {
      ok(indexes[next] === from, 'indexes out of order');
      return leafHash(bytes(records[next++]));
    }
    const left = leftSize(size);
    return nodeHash(subtree(from, left), subtree(from + left, size - left));
  };
  const { size, root } = must(certificate);
  ok(subtree(0, size).equals(bytes(root)), 'a proof that misses the root');
  ok(next === records.length && taken * 32 === hashes.length, 'a bundle with parts left over');
}

export function rootByInclusion(
  leaf: Buffer,
  index: number,
  size: number,
  proof: Buffer[],
): Buffer {
  ok(index < size && (size === 1) === (proof.length === 0), 'a proof of the wrong length');
  if (size === 1) return leaf;
  const [left, sibling, below] = [leftSize(size), must(proof.at(-1)), proof.slice(0, -1)];
  return index < left
    ? nodeHash(rootByInclusion(leaf, index, left, below), sibling)
    : nodeHash(sibling, rootByInclusion(leaf, index - left, size - left, below));
}

/** RFC 6962, section 2.1.2. */
export function checkConsistency(older: Certificate, newer: Certificate, proof: string[]): void {
  const hashes = proof.map(bytes);
  const roots = (old: number, size: number, whole: boolean): Buffer[] => {
    const hash = old === size && whole ? bytes(older.root) : must(hashes.pop(), 'a hash');
    if (old === size) return [hash, hash];
    const left = leftSize(size);
    if (old > left)
      return roots(old - left, size - left, false).map((root) => nodeHash(hash, root));
    const [before, after] = roots(old, left, whole);
    return [before, nodeHash(after, hash)];
  };
  ok(older.size <= newer.size, 'a tree that shrank');
  const [before, after] = roots(older.size, newer.size, true);
  const matches = before.equals(bytes(older.root)) && after.equals(bytes(newer.root));
  ok(matches && hashes.length === 0, 'a tree that does not extend the last');
}

/** The table of which record may follow which. */
export function mayFollow(
  create: CustodyRecord,
  last: CustodyRecord,
  next: CustodyRecord,
): boolean {
  const step = next.epoch - last.epoch;
  const answers = next.zone === last.peer && next.peer === last.zone;
  const isOpen = !['SEAL', 'ABORT', 'RETIRE'].includes(last.type);
  const holds = isOpen && next.zone === last.zone;
  const sameJob = next.kind === create.kind && next.labels === create.labels;
  switch (next.type) {
    case 'SEAL':
      return holds && step === 0 && sameJob && next.peer !== '' && next.peer !== next.zone;
    case 'REASSIGN':
      return holds && step === 1;
    case 'RETIRE':
      return holds && step === 0;
    case 'ADMIT':
      return last.type === 'SEAL' && answers && step === 1;
    case 'ABORT':
      return last.type === 'SEAL' && answers && step === 0;
    case 'RETURN':
      return last.type === 'ABORT' && answers && step === 1;
    case 'TAKEOVER':
      return (
        (last.type === 'SEAL' || (isOpen && !holds)) &&
        next.peer === last.zone &&
        next.absence > 0 &&
        next.epoch === (Math.floor(last.epoch / 2 ** 32) + 1) * 2 ** 32
      );
    default:
      return false;
  }
}
