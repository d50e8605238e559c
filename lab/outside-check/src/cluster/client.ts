import type { Answer, Asked, CallName, SinkJob } from '../api.js';
import { type Call, endedBy, type Trial, type Tried } from '../history.js';
import { must } from '../util.js';
import type { Cluster } from './cluster.js';
import type { Process } from './process.js';
import { Session } from './session.js';

/** Makes calls and runs commands, and keeps the record of them. */
export class Client {
  readonly calls: Call[] = [];
  readonly trials: Trial[] = [];
  private readonly sessions = new Map<string, Session>();
  private readonly followUps: Promise<unknown>[] = [];
  private halted = false;

  constructor(private readonly cluster: Cluster) {}

  /** Gives the answer, or nothing for a refusal. */
  async call<K extends CallName>(
    site: string,
    name: K,
    asked: Asked<K>,
    { as = `${site}/operator`, ...intent }: Partial<Pick<Call, 'as' | 'expect' | 'stray'>> = {},
  ): Promise<Answer<K> | undefined> {
    if (this.halted) return new Promise(() => {});
    const call: Call<K> = { name, site, as, asked, ...intent, sentAt: Date.now(), resentAt: 0 };
    this.calls.push(call);
    const reply = await this.session(site, as).exchange({ [name]: asked }, () => {
      call.resentAt = Date.now();
    });
    call.answeredAt = Date.now();
    call.answer = reply[name] as Answer<K>;
    call.refusal = reply.refusal;
    this.followUp(call);
    return call.answer;
  }

  /** Waits for the reads that follow answers. */
  async awaitFollowUps(): Promise<void> {
    await Promise.all(this.followUps);
  }

  /** Later calls are never sent, so that whatever is still running leaves the evidence alone. */
  halt(): void {
    this.halted = true;
  }

  /** For evidence, progress and calls that a scene judges itself. Not recorded. A refusal throws. */
  async read<K extends CallName>(
    site: string,
    name: K,
    asked: Asked<K>,
    as = `${site}/operator`,
  ): Promise<Answer<K>> {
    const reply = await this.session(site, as).exchange({ [name]: asked }, () => {});
    return must(reply[name] as Answer<K>, `${name} from ${site}: ${reply.refusal?.message}`);
  }

  async head(job: string): Promise<SinkJob> {
    return (await this.read(this.cluster.homeOf(job), 'getHeads', { jobs: [job] })).jobs[0];
  }

  /** Asks one replica, leader or not, over HTTP/JSON. Recorded only if that replica answers. */
  async askReplica<K extends 'getJob' | 'move'>(replica: Process, name: K, asked: Asked<K>) {
    if (this.halted) return;
    const sentAt = Date.now();
    const path = `/custody.v1.Zone/${name[0].toUpperCase()}${name.slice(1)}`;
    const body = await this.cluster.http(replica, path, asked, 20_000);
    if (!body) return;
    const answer = JSON.parse(body, (key, value) => (key === 'epoch' ? Number(value) : value));
    const { site } = replica;
    const times = { sentAt, resentAt: sentAt, answeredAt: Date.now() };
    const call: Call<K> = { name, site, as: `${site}/operator`, asked, answer, ...times };
    this.calls.push(call);
    this.followUp(call);
  }

  expect(check: Tried, what: string, expected: unknown, got: unknown, detail?: string): void {
    this.trials.push({ check, what, expected, got, detail });
  }

  /** Runs `custody`, and gives its standard output. */
  async expectExit(check: Tried, expected: number, ...args: string[]): Promise<string> {
    const { code, out, errors } = await this.cluster.command(...args);
    this.expect(check, `custody ${args.join(' ')}`, expected, code, (out + errors).slice(-500));
    return out;
  }

  private followUp(call: Call): void {
    const ended = endedBy(call);
    if (!ended) return;
    const read = this.head(ended.job).then((job) => {
      call.sinkAfter = job;
    });
    this.followUps.push(read);
  }

  private session(site: string, as: string): Session {
    const session = this.sessions.get(`${site} ${as}`) ?? new Session(this.cluster, site, as);
    this.sessions.set(`${site} ${as}`, session);
    return session;
  }
}
