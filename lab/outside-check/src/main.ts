import { mkdtempSync, readFileSync, rmSync, writeFileSync } from 'node:fs';
import { tmpdir } from 'node:os';
import { parseArgs } from 'node:util';
import { checkout } from './api.js';
import { report } from './checks/report.js';
import { Clocks } from './cluster/clocks.js';
import { Cluster } from './cluster/cluster.js';
import type { History, Plan } from './history.js';
import { play } from './load/play.js';
import { say } from './util.js';

const USAGE = `Usage: lab/outside-check/run [OPTION]...
  --seconds N   How long faults go on (120)
  --jobs N      How many jobs there are at first (600)
  --rate N      Moves a second during the faults (40)
  --shards N    How many shards the sink has (1: it is not divided)
  --peak N      First judge N s of 30,000 moves a minute. Needs a quiet machine, and 2,000 jobs
  --skew LIB    Set zones' clocks 23 hours apart and replicas' 0.5 s, with this libfaketime.so.1
  --patient     Also wait for a replica's suspension and a state's erasure: five minutes more
  --custody CMD The custody command (this checkout's)
  --from CMD    Start with this other build's command, and upgrade under load
  --home DIR    Start and harm nothing: use this new cluster, which you harm for --seconds
  --keep        Keep the record and the logs even if every check passes
  --check FILE  Only check a saved record`;

function options() {
  try {
    const value = { type: 'string' } as const;
    const flag = { type: 'boolean' } as const;
    const { values } = parseArgs({
      options: {
        seconds: value,
        jobs: value,
        rate: value,
        shards: value,
        peak: value,
        skew: value,
        patient: flag,
        custody: value,
        from: value,
        home: value,
        check: value,
        keep: flag,
        help: flag,
      },
    });
    const count = (name: 'seconds' | 'jobs' | 'rate' | 'shards' | 'peak', otherwise: number) => {
      const text = values[name];
      if (text && !/^[1-9]\d*$/.test(text))
        throw new Error(`--${name} takes a whole number above 0`);
      return text ? Number(text) : otherwise;
    };
    if (values.home && (values.from || values.skew || values.patient))
      throw new Error('--from, --skew and --patient need a cluster of their own, and no --home');
    const { custody = `${checkout}custody`, from } = values;
    const plan: Plan = {
      faultSeconds: count('seconds', 120),
      jobs: count('jobs', 600),
      movesPerSecond: count('rate', 40),
      shards: count('shards', 1),
      peakSeconds: count('peak', 0),
      patient: values.patient ?? false,
      upgradeTo: from && custody,
      borrowed: values.home !== undefined,
    };
    return { ...values, plan, program: from ?? custody };
  } catch (error) {
    console.error(`${(error as Error).message}\n${USAGE}`);
    process.exit(2);
  }
}

async function run(cluster: Cluster, plan: Plan, keep: boolean): Promise<boolean> {
  const stopAll = () => Promise.all(cluster.everyProcess.map((process) => process.stop()));
  process.on('exit', stopAll);
  for (const signal of ['SIGINT', 'SIGTERM', 'SIGHUP']) process.on(signal, () => process.exit(130));
  say(`working in ${cluster.dir}`);
  await (plan.borrowed ? cluster.borrow() : cluster.start());
  const history = await play(cluster, plan);
  await stopAll();
  writeFileSync(`${cluster.dir}/history.json`, JSON.stringify(history));
  const { carried, lost } = cluster.network.datagrams;
  if (!plan.borrowed) say(`${carried} datagrams were carried, and ${lost} lost`);
  const passed = report(history);
  if (passed) rmSync(keep ? `${cluster.dir}/home` : cluster.dir, { recursive: true, force: true });
  if (keep || !passed) say(`the record and the logs are in ${cluster.dir}`);
  return passed;
}

const { help, check, skew, keep = false, plan, program, home } = options();
if (help) {
  console.log(USAGE);
} else if (check) {
  process.exitCode = report(JSON.parse(readFileSync(check, 'utf8')) as History) ? 0 : 1;
} else {
  const dir = mkdtempSync(`${tmpdir()}/outside-check-`);
  const cluster = new Cluster(dir, plan.shards, new Clocks(skew), program, home);
  process.exit((await run(cluster, plan, keep)) ? 0 : 1);
}
