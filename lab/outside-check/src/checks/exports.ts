// "Exports" in docs/formats.md, written out. It throws on an export that does not verify.
import { ok } from 'node:assert';
import { verify, X509Certificate } from 'node:crypto';
import { api, type CustodyRecord, type Federation, type Site } from '../api.js';
import { homeOf, shardNames } from '../shards.js';
import { bytes, jsonLines, must } from '../util.js';
import * as formats from './formats.js';
import { show } from './view.js';

interface ExportLine {
  job?: string;
  head_hash?: string;
  roster?: string;
  standby_note?: string;
  sink_signature?: string;
  certificate: string;
  size: number;
  root: string;
  record?: string;
  index: number;
  proof: string[];
  checkpoint: string;
  roster_version: number;
}

/** Checks one record's line of an export, and gives the record's hash. */
function checkExported(line: ExportLine, rosters: formats.Roster[]): string {
  const raw = bytes(must(line.record));
  const record = api.CustodyRecord.deserialize(raw);
  const roster = formats.rosterOf(rosters, record.zone, line.roster_version);
  const { text, signers } = formats.openNote(line.checkpoint, roster.keys);
  formats.checkQuorum(roster, signers);
  formats.checkInForce(roster, record);
  const size = Number(text.split('\n')[1]);
  const hash = formats.leafHash(raw);
  const root = formats.rootByInclusion(hash, line.index, size, line.proof.map(bytes));
  ok(text === `custody/${record.zone}\n${size}\n${root.toString('base64')}\n`, show(record));
  return hash.toString('base64');
}

/** Gives "ZONE STANDBY" for each standby that the note names. */
function openStandbyNote(note: string, zones: Site[]): string[] {
  const [, zone] = must(/^custody-standbys\/v1\nzone (\S+)\n/.exec(note), 'a standby note');
  const { text } = formats.openNote(note, [must(zones.find(({ name }) => name === zone)).rootKey]);
  return [...text.matchAll(/^standby (\S+)$/gm)].map(([, standby]) => `${zone} ${standby}`);
}

/** Says whether a present replica of the shard signed it. */
function checkConfirmation(line: ExportLine, lastHash: string, shard: Site): boolean {
  const { index, size, root, proof, certificate } = line;
  const reached = formats.rootByInclusion(bytes(lastHash), index, size, proof.map(bytes));
  ok(reached.equals(bytes(root)), 'a confirmation of another record');
  const signer = new X509Certificate(bytes(certificate));
  const text = Buffer.from(`custody-confirmation/v1\n${size}\n${root}\n${certificate}\n`);
  ok(
    verify('sha256', text, signer.publicKey, bytes(must(line.sink_signature))),
    'a false confirmation',
  );
  const authorities = shard.tlsAuthority.match(/-----BEGIN.*?-----END CERTIFICATE-----/gs) ?? [];
  return (
    shard.replicas.some(
      ({ number }) => signer.subject === `O=${shard.name}\nOU=peer\nCN=replica-${number}`,
    ) && authorities.some((pem) => signer.verify(new X509Certificate(pem).publicKey))
  );
}

function openLineage(text: string, { zones, sink, sinkShards }: Federation) {
  const [header, ...lines] = jsonLines<ExportLine>(text);
  const job = must(header.job);
  const rosters = lines.flatMap(({ roster }) => (roster ? formats.openRoster(roster, zones) : []));
  const certified = lines.filter((line) => line.record);
  const hashes = certified.map((line) => checkExported(line, rosters));
  const records: CustodyRecord[] = certified.map(({ record }) =>
    api.CustodyRecord.deserialize(bytes(must(record))),
  );
  for (const [before, record] of records.slice(1).entries()) {
    const follows = formats.mayFollow(records[0], records[before], record);
    ok(follows && record.previous === hashes[before], `${show(record)} is out of place`);
  }
  const lastHash = must(hashes.at(-1));
  ok(header.head_hash === lastHash, `the export of ${job} does not end at its head`);

  const confirmation = lines.find((line) => line.sink_signature);
  if (!confirmation) return { job, hashes, records, confirmed: false };
  const standbys = lines.flatMap(({ standby_note: note }) =>
    note ? openStandbyNote(note, zones) : [],
  );
  for (const { type, zone, peer } of records) {
    const needsNote = type === 'TAKEOVER' && zone !== peer;
    ok(!needsNote || standbys.includes(`${peer} ${zone}`), `${zone} is no standby of ${peer}`);
  }
  const shards = sink ? [sink] : must(sinkShards);
  const home = homeOf(job, shardNames(shards.length));
  const shard = must(shards.find(({ name }) => name === home));
  return { job, hashes, records, confirmed: checkConfirmation(confirmation, lastHash, shard) };
}

export const openExport = (exported: string, federation: Federation) =>
  exported.split(/^(?=\{"format")/m).map((text) => openLineage(text, federation));
