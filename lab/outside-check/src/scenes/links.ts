import { credentials } from '@grpc/grpc-js';
import type { ReplicaInfo__Output as ReplicaInfo } from '../../generated/custody/v1/ReplicaInfo.js';
import { api } from '../api.js';
import type { Cluster } from '../cluster/cluster.js';
import { say, until } from '../util.js';
import type { Scene } from './scenes.js';

/** Neither leader ever misses an election timeout, so each must give way by itself. */
export const illLeaders: Scene = {
  check: 'ILL_LEADER_HANDS_OVER',
  async play(stage, expect) {
    const { cluster, faults } = stage;
    const [first, second] = await stage.cast('z01', 'past-ill', 2);
    for (const [harm, site, job] of [
      ['slow', 'z01', first],
      ['maroon', cluster.homeOf(second), second],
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
        async () => (await carrierOf(cluster, 'z01', 'z03')) === carrier,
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

async function carrierOf(cluster: Cluster, zone: string, peer: string) {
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
  return link && (link.whyGrpc ? 'gRPC' : 'QUIC');
}
