import { existsSync, readFileSync, writeFileSync } from 'node:fs';
import type { Answer, JobInfo, Payment, SinkJob } from '../api.js';
import type { Client } from '../cluster/client.js';
import { type Cluster, ZONES } from '../cluster/cluster.js';
import { LAST_STEP } from '../hash-chain.js';
import type { CommandRun, Evidence } from '../history.js';
import { sleep, until } from '../util.js';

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

/** The parts are read one after another, so it starts again if a zone wrote a record meanwhile. */
export async function collect(cluster: Cluster, client: Client, jobs: string[]): Promise<Evidence> {
  const at = Date.now();
  const inEachZone = async <T>(read: (client: Client, zone: string) => Promise<T[]>) =>
    (await Promise.all(ZONES.map((zone) => read(client, zone)))).flat();
  for (let attempt = 1; ; attempt++) {
    await awaitPayments(client);
    const before = await inEachZone(treeSize);
    const settled = await settle(client);
    const evidence = {
      at,
      pages: await inEachZone(recordsOf),
      held: await inEachZone(jobsOf),
      heads: await heads(client),
      ledger: await ledger(client),
      federation: cluster.federation(),
      ...(await audit(cluster, jobs.slice(0, 20))),
    };
    if (!settled || attempt === 5 || before.join() === (await inEachZone(treeSize)).join())
      return evidence;
  }
}

/** Gives each job 30 s to finish, or to outlive the short-lived and pay twice more. */
async function awaitPayments(client: Client): Promise<void> {
  const before = new Map((await heads(client)).map(({ job, lastStep }) => [job, lastStep]));
  const owes = ({ job, head, lastStep }: SinkJob) =>
    head && head.type !== 'RETIRE' && lastStep <= Math.max(LAST_STEP, (before.get(job) ?? 0) + 1);
  const deadline = Date.now() + 30_000;
  while (Date.now() < deadline && (await heads(client)).some(owes)) await sleep(500);
}

async function treeSize(client: Client, zone: string): Promise<number[]> {
  return [(await client.read(zone, 'getZone', {})).treeSize];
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

const jobsOf = (client: Client, zone: string) =>
  paged<string, JobInfo>('', (after) =>
    client.read(zone, 'listJobs', { after }).then((page) => [page.jobs, page.next]),
  );

const heads = (client: Client) =>
  paged<string, SinkJob>('', (after) =>
    client.read('sink', 'listHeads', { after }).then((page) => [page.jobs, page.next]),
  );

const ledger = (client: Client) =>
  paged<number, Payment>(0, (after) =>
    client.read('sink', 'listPayments', { after }).then((page) => [page.payments, page.next]),
  );

/** Runs an auditor's commands, on the cluster and on an export that is whole, altered and cut. */
async function audit(cluster: Cluster, jobs: string[]) {
  const commands: CommandRun[] = [];
  const run = async (what: string, expected: number, ...args: string[]) => {
    commands.push({ what, expected, ...(await cluster.command(...args)) });
  };
  const file = `${cluster.dir}/export.jsonl`;
  await run('export', 0, 'lineage', 'export', ...jobs, '--out', file);
  const exported = existsSync(file) ? readFileSync(file, 'utf8') : '';
  const verify = (what: string, expected: number, text: string) => {
    writeFileSync(`${cluster.home}/${what}.jsonl`, text);
    return run(`verify ${what}`, expected, 'verify', `${cluster.home}/${what}.jsonl`);
  };
  await Promise.all([
    run('audit', 0, 'audit'),
    verify('whole', 0, exported),
    verify(
      'misplaced',
      1,
      exported.replace(/"index":(\d+)/, (_, index) => `"index":${+index + 1}`),
    ),
    verify('beheaded', 1, exported.replace(/^\{"record".*\n/m, '')),
    verify('undersigned', 1, exported.replace(/(\\n\\n— z\d+\/[^\\]*\\n)(— [^\\]*\\n)+/, '$1')),
  ]);
  return { exported, commands };
}
