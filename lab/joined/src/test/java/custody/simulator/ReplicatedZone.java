package custody.simulator;

import custody.core.log.Command;

/** A zone, on real Rafts. */
final class ReplicatedZone extends ReplicatedSite<ZoneTerm, ZoneReplica> {
  final SimulatedZone zone;

  ReplicatedZone(SimulatedZone zone) {
    super(zone);
    this.zone = zone;
  }

  @Override
  ZoneReplica newReplica(int number) {
    return new ZoneReplica(this, number);
  }

  @Override
  boolean needsCheck(Command command) {
    return command.hasCreate() || command.hasSeal();
  }

  @Override
  Network.Tap starveCheck() {
    return world.network.hold(
        packet -> packet.showsLastSeen() && packet.to().equals(name) && !isLedByNewcomer());
  }

  /**
   * Z2: even after a warm start, a process that has heard no other leader must check for itself.
   */
  private boolean isLedByNewcomer() {
    return mayServe() && !leaders().isEmpty() && !leaders().getLast().hasHeardALeader();
  }

  @Override
  boolean serves() {
    return !leaders().isEmpty() && leaders().getLast().isWarm();
  }
}
