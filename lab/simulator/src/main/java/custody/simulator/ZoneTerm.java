package custody.simulator;

import com.google.protobuf.ByteString;
import custody.api.Bundle;
import custody.api.Caller;
import custody.api.PeerAnswer;
import custody.api.PeerCall;
import custody.api.Reply;
import custody.api.Request;
import custody.core.leader.ZoneLeader;
import custody.core.term.ComparedShards;
import custody.core.term.Lane;
import custody.core.term.SendQueue;
import custody.core.term.UplinkQueue;
import custody.core.term.ZoneHost;
import custody.core.zone.Transfer;
import custody.core.zone.ZoneState;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;

/** A zone's real leader, and its links to its replicas, peers, workers and the sink. */
class ZoneTerm extends Term implements ZoneHost {
  /** So many replicas also sign roots that they were not asked about. */
  private static final int VOLUNTEERS = 2;

  /** The zones that the leader has asked to have dialled first. */
  final Set<String> hurried = new HashSet<>();

  final List<String> notes = new ArrayList<>();

  private final SimulatedZone zone;
  private final ComparedShards compared;
  private final ZoneLeader leader;
  private final ZoneState state;
  private final ZoneView view;

  ZoneTerm(World world, SimulatedZone zone, ZoneState state, long number) {
    super(world, zone, number);
    this.zone = zone;
    this.state = state;
    this.view = new ZoneView(state);
    this.compared = zone.comparedShards();
    world.trace.reachIf(
        state.transfers().all().anyMatch(Transfer::isUnstored),
        Rarity.UNSTORED_STATE_LOST_WITH_LEADER);
    this.leader =
        new ZoneLeader(
            number,
            state,
            world.federationKnownTo(zone.name),
            zone.foundingRoster,
            world.settings,
            this);
  }

  @Override
  ZoneLeader leader() {
    return leader;
  }

  @Override
  int countActiveJobs() {
    return state.jobs().activeJobs().size();
  }

  /** Its streams are new, so it may send again whatever they had not answered. */
  void reconnect() {
    loop()
        .run(() -> {
          IntStream.range(0, world.shards.count()).forEach(leader::onSinkConnected);
          for (SimulatedZone peer : world.zones()) {
            if (!peer.equals(zone)) {
              EnumSet.allOf(Lane.class).forEach(lane -> leader.onPeerConnected(peer.name, lane));
            }
          }
        });
  }

  @Override
  public void askForSignatures(long size) {
    int absent = world.dice.between(0, Keyring.REPLICAS - 1);
    for (int i = 0; i < Keyring.REPLICAS; i++) {
      int replica = i;
      if (replica != absent && !world.network.drops()) {
        world.time.after(
            world.dice.between(0, zone.quorumDelayMs()),
            () -> {
              cosign(replica, size);
              long newest = zone.committedSize();
              if (replica < VOLUNTEERS && newest > size) {
                cosign(replica, newest);
              }
            });
      }
    }
  }

  private void cosign(int replica, long size) {
    zone.cosign(replica, size)
        .ifPresent(signed -> loop().run(() -> leader.onCosignature(size, signed)));
  }

  @Override
  public void callRoll(long size) {}

  @Override
  public ComparedShards comparedShards() {
    return compared;
  }

  @Override
  public boolean toSink(int shard, Request request) {
    if (world.network.drops()) {
      return false;
    }
    request.getAdvance().getBundlesList().forEach(this::checkSigned);
    world
        .sinks
        .get(shard)
        .call(
            zone.name,
            new Caller(zone.name, Caller.Role.PEER, "1"),
            asSent(request),
            reply -> loop().run(() -> leader.onSinkReply(shard, shown(reply))));
    return true;
  }

  private Request asSent(Request request) {
    if (world.zonesReadUnshippedHeads && request.hasListHeads()) {
      return request.toBuilder()
          .setListHeads(request.getListHeads().toBuilder().setAllowIncomplete(true))
          .build();
    }
    return world.zonesReadUnshippedHeads && request.hasGetHeads()
        ? request.toBuilder()
            .setGetHeads(request.getGetHeads().toBuilder().clearOnceShipped())
            .build()
        : request;
  }

  @Override
  public boolean toPeer(String name, Lane lane, PeerCall whole) {
    if (!world.hasZone(name) || world.network.drops()) {
      return false;
    }
    PeerCall call =
        world.sealsTravelAlone && whole.hasEnvelopes()
            ? whole.toBuilder()
                .setEnvelopes(whole.getEnvelopes().toBuilder().clearUnconfirmed())
                .build()
            : whole;
    if (call.hasEnvelopes()) {
      checkSigned(call.getEnvelopes().getSeals());
      world.trace.reachIf(isDeposed(), Rarity.DEPOSED_LEADER_SENT);
      world.trace.reachIf(
          call.getEnvelopes().getUnconfirmedCount() > 0, Rarity.UNCONFIRMED_RECORDS_CARRIED);
    }
    world.ahead.onSent(zone.name, view, name, call);
    world.copies.onSent(zone.name, view, name, call.getCopies());
    world.trace.reachIf(call.hasRelay(), Rarity.ADVANCE_RELAYED);
    world.network.send(
        zone.name, name, call, () -> world.zone(name).deliver(peer -> peer.answer(this, call)));
    return true;
  }

  @Override
  public UplinkQueue uplinkQueue() {
    return world.network.uplinkQueue(zone.name);
  }

  @Override
  public SendQueue sendQueue(String name) {
    return world.network.sendQueue(zone.name, name);
  }

  @Override
  public boolean hasUnsentAhead(String name) {
    return world.network.aheadQueuedMs(zone.name, name) > 0;
  }

  @Override
  public ByteString randomBytes(int count) {
    return zone.nextSalt(count);
  }

  @Override
  public void note(String text) {
    notes.add(text);
  }

  @Override
  public void hurry(String name) {
    hurried.add(name);
  }

  private void answer(ZoneTerm caller, PeerCall call) {
    leader.onPeerCall(
        caller.zone.name,
        shown(call),
        full -> {
          PeerAnswer answer =
              zone.givesAbortCauses ? full : full.toBuilder().clearAbortCauses().build();
          world.copies.onAnswered(view, caller.zone.name, call.getCopies(), answer.getCopies());
          if (answer.hasVerdicts()) {
            checkSigned(answer.getVerdicts());
          }
          world.network.send(
              zone.name,
              caller.zone.name,
              answer,
              () ->
                  caller
                      .loop()
                      .run(() -> caller.leader.onPeerAnswer(zone.name, caller.shown(answer))));
        });
  }

  private Reply shown(Reply reply) {
    String about = reply.getAdvance().getLastSeen().getCheckpoint().getZone();
    // It still relays what the sink shows other zones.
    boolean isAboutItself = about.isEmpty() || about.equals(zone.name);
    return zone.isShownNothing() && reply.hasAdvance() && isAboutItself
        ? reply.toBuilder().setAdvance(reply.getAdvance().toBuilder().clearLastSeen()).build()
        : reply;
  }

  private PeerCall shown(PeerCall call) {
    return zone.isShownNothing() && call.hasPing()
        ? call.toBuilder().setPing(call.getPing().toBuilder().clearLastSeen()).build()
        : call;
  }

  private PeerAnswer shown(PeerAnswer answer) {
    return answer.hasRelayed()
        ? answer.toBuilder().setRelayed(shown(answer.getRelayed())).build()
        : answer;
  }

  private void checkSigned(Bundle bundle) {
    if (world.lineages.isHonest()) {
      world.zone(bundle.getCertificate().getZone()).checkCommitted(bundle.getCertificate());
    }
  }
}
