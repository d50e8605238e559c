import { Agent } from 'node:https';
import type { Reading } from '../checks/time.js';
import { sleep } from '../util.js';
import type { Cluster } from './cluster.js';
import type { Process } from './process.js';

const HOUR_MS = 3_600_000;

/** The manual allows a day between any two zones. */
const SITE_SKEWS_MS: Partial<Record<string, number>> = { z01: -11 * HOUR_MS, z03: 12 * HOUR_MS };

/** By replica's number. The sink's must agree within a second. */
const REPLICA_SKEWS_MS = [0, 300, -200, 100, -100];

/** Reads the replicas' clocks. Given the path of libfaketime, it also sets them wrong. */
export class Clocks {
  readonly readings: Reading[] = [];
  /** By process, how far ahead its clock was set. */
  readonly skewsMs: Record<string, number> = {};

  constructor(private readonly library?: string) {}

  get areSkewed(): boolean {
    return this.library !== undefined;
  }

  /** A rotation is hardest on this zone, whose records are dated after it. */
  get ahead(): string | undefined {
    return this.library && 'z03';
  }

  environment(site: string, name: string): NodeJS.ProcessEnv {
    if (!this.library) return process.env;
    const number = Number(/replica-(\d+)/.exec(name)?.[1] ?? 1);
    const skewMs = (SITE_SKEWS_MS[site] ?? 0) + (REPLICA_SKEWS_MS[number - 1] ?? 0);
    this.skewsMs[`${site}/${name}`] = skewMs;
    return {
      ...process.env,
      LD_PRELOAD: this.library,
      FAKETIME: `${skewMs < 0 ? '' : '+'}${skewMs / 1000}`,
      FAKETIME_DONT_FAKE_MONOTONIC: '1',
      // Without these the JVM's timed waits spin, and it finds its start-up caches out of date.
      FAKETIME_FORCE_MONOTONIC_FIX: '0',
      NO_FAKE_STAT: '1',
    };
  }

  /** From now on, asks the replica ten times a second for its time, term and role. */
  async watch(cluster: Cluster, replica: Process): Promise<void> {
    const agent = new Agent({ keepAlive: true });
    for (; cluster.replicas.includes(replica); await sleep(100)) {
      const signal = AbortSignal.timeout(2000);
      const reply = await cluster.send(replica, '/healthz', undefined, { agent, signal });
      if (reply?.status !== 200) continue;
      const { sentAt, answeredAt } = reply;
      const { role, term, time_ms } = JSON.parse(reply.body);
      if (!(time_ms > 0)) throw new Error(`${replica.name} does not tell its time`);
      const told = { role, term: Number(term), timeMs: Number(time_ms) };
      this.readings.push({
        site: replica.site,
        replica: replica.name,
        sentAt,
        answeredAt,
        ...told,
      });
    }
  }
}
