import type { Answer, Asked, CallName } from '../api.js';
import type { Call } from '../history.js';
import { must } from '../util.js';
import type { Cluster } from './cluster.js';
import type { Process } from './process.js';
import { Session } from './session.js';

/** Makes calls, and keeps the record of them. */
export class Client {
  readonly calls: Call[] = [];
  private readonly sessions = new Map<string, Session>();

  constructor(private readonly cluster: Cluster) {}

  /** Gives the answer, or nothing for a refusal. */
  async call<K extends CallName>(
    site: string,
    name: K,
    asked: Asked<K>,
    { as = `${site}/operator`, expect }: { as?: string; expect?: string } = {},
  ): Promise<Answer<K> | undefined> {
    const call: Call<K> = { name, site, as, asked, expect, sentAt: Date.now(), resentAt: 0 };
    this.calls.push(call);
    const reply = await this.session(site, as).exchange({ [name]: asked }, () => {
      call.resentAt = Date.now();
    });
    call.answeredAt = Date.now();
    call.answer = reply[name] as Answer<K>;
    call.refusal = reply.refusal;
    return call.answer;
  }

  /** For reading evidence and progress: not recorded, and never refused. */
  async read<K extends CallName>(site: string, name: K, asked: Asked<K>): Promise<Answer<K>> {
    const reply = await this.session(site, `${site}/operator`).exchange(
      { [name]: asked },
      () => {},
    );
    return must(reply[name] as Answer<K>, `${name} from ${site}: ${reply.refusal?.message}`);
  }

  /** Asks one replica, leader or not, over HTTP/JSON. Recorded only if that replica answers. */
  async askReplica<K extends 'getJob' | 'move'>(replica: Process, name: K, asked: Asked<K>) {
    const sentAt = Date.now();
    const path = `/custody.v1.Zone/${name[0].toUpperCase()}${name.slice(1)}`;
    const body = await this.cluster.http(replica, path, asked, 20_000);
    if (!body) return;
    const answer = JSON.parse(body, (key, value) => (key === 'epoch' ? Number(value) : value));
    const { site } = replica;
    const times = { sentAt, resentAt: sentAt, answeredAt: Date.now() };
    this.calls.push({ name, site, as: `${site}/operator`, asked, answer, ...times });
  }

  private session(site: string, as: string): Session {
    const session = this.sessions.get(`${site} ${as}`) ?? new Session(this.cluster, site, as);
    this.sessions.set(`${site} ${as}`, session);
    return session;
  }
}
