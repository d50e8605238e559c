import type { Answer, JobInfo, Payment, SinkJob } from '../api.js';
import type { Client } from '../cluster/client.js';
import { type Cluster, ZONES } from '../cluster/cluster.js';
import { LAST_STEP } from '../hash-chain.js';
import type { Evidence, Listed } from '../history.js';
import { sleep, until, within } from '../util.js';
import { audit, judgeAskedSink, revokeSigningKeys } from './audit.js';
import type { Stage } from './stage.js';

/** Waits until the zones say that all is quiet. Whether they are right is for the checks. */
export async function settle(client: Client): Promise<boolean> {
  const isQuiet = async (zone: string) => {
    const { held, running, unsettled, unconfirmed } = await client.read(zone, 'getZone', {});
    return held === running && unsettled === 0 && unconfirmed === 0;
  };
  let quietPolls = 0;
  const staysQuiet = async () => {
    quietPolls = (await Promise.all(ZONES.map(isQuiet))).every(Boolean) ? quietPolls + 1 : 0;
    return quietPolls > 10;
  };
  return until('the zones to settle', staysQuiet, 60).catch(() => false);
}

/**
 * The parts are read one after another, so it starts again if a zone wrote a record meanwhile. A part
 * that cannot be had is left empty, so that the checks still judge the rest.
 */
export async function collect(stage: Stage, mayRevoke: boolean): Promise<Evidence> {
  const { cluster, client, stalls } = stage;
  const { shards } = cluster;
  const at = Date.now();
  const get = <T>(what: string, work: Promise<T>, otherwise: T) =>
    within(120, what, work).catch((error: Error) => {
      stalls.push(error.message);
      return otherwise;
    });
  const inEachZone = async <T>(read: (client: Client, zone: string) => Promise<T[]>) =>
    (await Promise.all(ZONES.map((zone) => get(zone, read(client, zone), [])))).flat();
  const sizes = (zones: Answer<'getZone'>[]) => zones.map(({ treeSize }) => treeSize).join();
  for (let attempt = 1; ; attempt++) {
    const quiet = awaitPayments(stage).then(() => settle(client));
    const settled = await get('the zones to settle', stage.unlessDisputed(quiet), false);
    const zones = await inEachZone(infoOf);
    const [pages, held, sinkHeads, totals, { askedSink, ...audited }] = await Promise.all([
      inEachZone(recordsOf),
      inEachZone(jobsOf),
      get("the sink's heads", heads(stage), []),
      get('the sink', Promise.all(shards.map((shard) => client.read(shard, 'getSink', {}))), []),
      audit(stage),
    ]);
    const payments = await get('the ledger', ledger(stage), []);
    const hasChanged =
      zones.some(({ unconfirmed }) => unconfirmed > 0) ||
      sizes(zones) !== sizes(await inEachZone(infoOf));
    const startsAgain = settled && attempt < 5 && hasChanged;
    judgeAskedSink(stage, askedSink, startsAgain);
    if (startsAgain) continue;
    const federation = cluster.federation();
    if (settled && mayRevoke) await get('keys to be revoked', revokeSigningKeys(stage), undefined);
    const ofSink = {
      shards,
      heads: sinkHeads,
      ledger: payments,
      paymentsCounted: Object.fromEntries(
        shards.map((shard, n) => [shard, totals[n]?.payments ?? 0]),
      ),
      forksRefused: totals.reduce((sum, { forksRefused }) => sum + forksRefused, 0),
    };
    return { at, federation, zones, pages, held, ...ofSink, ...audited };
  }
}

/** Gives each job 30 s to finish, or to outlive the short-lived and pay twice more. */
async function awaitPayments(stage: Stage): Promise<void> {
  const before = new Map((await heads(stage)).map(({ job, lastStep }) => [job, lastStep]));
  const owes = ({ job, head, lastStep }: SinkJob) =>
    head && head.type !== 'RETIRE' && lastStep <= Math.max(LAST_STEP, (before.get(job) ?? 0) + 1);
  const deadline = Date.now() + 30_000;
  while (Date.now() < deadline && (await heads(stage)).some(owes)) await sleep(500);
}

async function infoOf(client: Client, zone: string): Promise<Answer<'getZone'>[]> {
  return [await client.read(zone, 'getZone', {})];
}

async function recordsOf(client: Client, zone: string): Promise<Answer<'listRecords'>[]> {
  const pages = [];
  for (let fromIndex = 0; ; ) {
    const page = await client.read(zone, 'listRecords', { fromIndex });
    pages.push(page);
    fromIndex = page.nextIndex;
    if (fromIndex >= page.size) return pages;
  }
}

async function paged<Cursor, Item>(
  first: Cursor,
  fetch: (after: Cursor) => Promise<[Item[], Cursor]>,
): Promise<Item[]> {
  const items: Item[] = [];
  let after = first;
  do {
    const [page, next] = await fetch(after);
    items.push(...page);
    after = next;
  } while (after);
  return items;
}

export const jobsOf = (client: Client, zone: string) =>
  paged<string, JobInfo>('', (after) =>
    client.read(zone, 'listJobs', { after }).then((page) => [page.jobs, page.next]),
  );

async function atEachShard<Cursor, Item>(
  { shards }: Cluster,
  first: Cursor,
  fetch: (shard: string, after: Cursor) => Promise<[Item[], Cursor]>,
): Promise<Listed<Item>[]> {
  const list = async (shard: string) =>
    (await paged(first, (after) => fetch(shard, after))).map((item) => ({ ...item, shard }));
  return (await Promise.all(shards.map(list))).flat();
}

export const heads = ({ client, cluster }: Stage) =>
  atEachShard<string, SinkJob>(cluster, '', (shard, after) =>
    client.read(shard, 'listHeads', { after }).then((page) => [page.jobs, page.next]),
  );

const ledger = ({ client, cluster }: Stage) =>
  atEachShard<number, Payment>(cluster, 0, (shard, after) =>
    client.read(shard, 'listPayments', { after }).then((page) => [page.payments, page.next]),
  );
