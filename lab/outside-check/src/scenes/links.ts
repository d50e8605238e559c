import { randomBytes } from 'node:crypto';
import { credentials } from '@grpc/grpc-js';
import type { ReplicaInfo__Output as ReplicaInfo } from '../../generated/custody/v1/ReplicaInfo.js';
import { api } from '../api.js';
import type { Cluster } from '../cluster/cluster.js';
import { range, say, until } from '../util.js';
import type { Scene } from './scenes.js';

/** No such leader ever misses an election timeout, so each must give way by itself. */
export const illLeaders: Scene = {
  check: 'ILL_LEADER_HANDS_OVER',
  async play(stage, expect) {
    const { cluster, faults } = stage;
    const jobs = await stage.cast('z01', 'past-ill', 4);
    for (const [harm, site, job] of [
      ['slow', 'z01', jobs[0]],
      ['maroon', cluster.homeOf(jobs[1]), jobs[1]],
      ['maroon', 'z02', jobs[2]],
      ['slow', cluster.homeOf(jobs[3]), jobs[3]],
    ] as const) {
      const ill = await cluster.leader(site);
      await faults[harm](ill, async () => {
        const began = Date.now();
        await until(
          `${ill.name} to hand over`,
          async () => (await cluster.leader(site)) !== ill,
          60,
        );
        say(`${ill.name} handed over after ${Date.now() - began} ms`);
        expect(`a move past ${ill.name}`, 'DONE', await stage.move('z01', job, 'z02'));
      });
    }
  },
};

/** UDP stops under a live link, as it would after a change to a firewall, and later comes back. */
export const blockedUdp: Scene = {
  check: 'BLOCKED_UDP_FALLS_BACK',
  async play(stage, expect) {
    const { cluster, faults } = stage;
    const [job] = await stage.cast('z01', 'past-firewall', 1);
    const awaitCarrier = (carrier: string) =>
      until(
        `z01 to reach z03 by ${carrier}`,
        async () => (await linkOf(cluster, 'z01', 'z03'))?.carrier === carrier,
        60,
      );
    await awaitCarrier('QUIC');
    await faults.blockUdp(['z01', 'z03'], async () => {
      await awaitCarrier('gRPC');
      expect('a move without UDP', 'DONE', await stage.move('z01', job, 'z03'));
    });
    await awaitCarrier('QUIC');
    expect('a move with UDP again', 'DONE', await stage.move('z03', job, 'z01'));
  },
};

/** Small and big states cross the longest link while it loses 3% of its packets, ten at a time. */
export const lossyLink: Scene = {
  check: 'LOSSY_LINK_CARRIES_ON',
  async play(stage, expect) {
    const { cluster, faults } = stage;
    const jobs = await Promise.all(
      [256, 16 << 10, 256 << 10, 1 << 20].map((size) =>
        stage.create('z01', `lossy-${size}`, 'lossy', 'hash-chain', randomBytes(size)),
      ),
    );
    const link = () => linkOf(cluster, 'z01', 'z03');
    await until('z01 to reach z03 by QUIC', async () => (await link())?.carrier === 'QUIC', 60);
    await faults.loseBursts(['z01', 'z03'], async () => {
      for (const hop of range(4)) {
        const [from, to] = hop % 2 ? ['z03', 'z01'] : ['z01', 'z03'];
        const outcomes = await Promise.all(jobs.map((job) => stage.move(from, job, to)));
        expect(
          `the moves of hop ${hop}`,
          jobs.map(() => 'DONE'),
          outcomes,
        );
      }
      const { carrier, loss = 0 } = (await link()) ?? {};
      expect(
        `the carrier, and whether it reports loss (${loss})`,
        ['QUIC', true],
        [carrier, loss > 0],
      );
      await stage.awaitPayments(jobs);
    });
    await Promise.all(jobs.map((job) => stage.client.call('z01', 'retireJob', { job })));
  },
};

async function linkOf(cluster: Cluster, zone: string, peer: string) {
  const { ca, key, cert, checkServerIdentity } = cluster.tls(zone, `${zone}/operator`);
  const replica = new api.Replica(
    (await cluster.leader(zone)).address,
    credentials.createSsl(ca, key, cert, { checkServerIdentity }),
    { 'grpc.enable_http_proxy': 0, 'grpc.ssl_target_name_override': zone },
  );
  const info = await new Promise<ReplicaInfo | undefined>((done) =>
    replica.GetReplica({}, (_, reply) => done(reply)),
  );
  replica.close();
  const link = info?.carriers.find(({ site }) => site === peer);
  return link && { carrier: link.whyGrpc ? 'gRPC' : 'QUIC', loss: link.loss };
}
