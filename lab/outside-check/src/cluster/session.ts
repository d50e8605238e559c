import { credentials } from '@grpc/grpc-js';
import { api, type Reply, type Request } from '../api.js';
import { pick, sleep } from '../util.js';
import type { Cluster } from './cluster.js';

interface Waiting {
  request: Request;
  onSend: () => void;
  onReply: (reply: Reply) => void;
}

/** A `Session` stream to a site's leader. It dials again, and repeats what is unanswered. */
export class Session {
  private readonly waiting = new Map<number, Waiting>();
  private lastId = 0;
  private write?: (waiting: Waiting) => void;

  constructor(
    private readonly cluster: Cluster,
    private readonly site: string,
    private readonly as: string,
  ) {
    void this.followLeader();
  }

  /** After a cold start, a shard puts off any call and a zone a policy. That is no answer yet. */
  async exchange(request: Request, onSend: () => void): Promise<Reply> {
    for (;;) {
      const reply = await this.send(request, onSend);
      const mayBePutOff = this.site.startsWith('sink') || request.setPolicy;
      if (!mayBePutOff || reply.refusal?.code !== 'RESOURCE_EXHAUSTED') return reply;
      await sleep(100);
    }
  }

  private send(request: Request, onSend: () => void): Promise<Reply> {
    return new Promise((onReply) => {
      const waiting = { request: { ...request, id: ++this.lastId }, onSend, onReply };
      this.waiting.set(this.lastId, waiting);
      this.write?.(waiting);
    });
  }

  private async followLeader(): Promise<never> {
    let hint: string | undefined;
    for (;;) {
      const addresses = this.cluster.addresses(this.site);
      const told = await this.stream(hint ?? pick(addresses));
      hint = addresses.find((address) => address === told);
      await sleep(100);
    }
  }

  /** Ends with the stream, giving the leader's address if the replica named one. */
  private stream(address: string): Promise<string | undefined> {
    const { ca, key, cert, checkServerIdentity } = this.cluster.tls(this.site, this.as);
    const tls = credentials.createSsl(ca, key, cert, { checkServerIdentity });
    const client = new api.Session(address, tls, {
      'grpc.max_receive_message_length': 16 << 20,
      'grpc.use_local_subchannel_pool': 1,
      'grpc.enable_http_proxy': 0,
      'grpc.ssl_target_name_override': this.site,
    });
    const stream = client.Open();
    let silentBeats = 0;
    const heartbeat = setInterval(
      () => (++silentBeats > 8 ? stream.cancel() : stream.write({})),
      250,
    );
    let accepted = false;
    stream.on('data', ({ replies }: { replies: Reply[] }) => {
      silentBeats = 0;
      if (!accepted) {
        accepted = true;
        this.write = ({ request, onSend }) => {
          onSend();
          stream.write({ requests: [request] });
        };
        this.waiting.forEach(this.write);
      }
      for (const reply of replies) {
        this.waiting.get(reply.id)?.onReply(reply);
        this.waiting.delete(reply.id);
      }
    });
    // The status that follows an error says all that is needed.
    stream.on('error', () => {});
    return new Promise((resolve) =>
      stream.on('status', ({ metadata }) => {
        accepted = true;
        this.write = undefined;
        clearInterval(heartbeat);
        client.close();
        resolve(metadata.get('custody-leader')[0]?.toString());
      }),
    );
  }
}
