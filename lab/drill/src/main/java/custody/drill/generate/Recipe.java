package custody.drill.generate;

import java.util.Locale;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** The scenarios that are too big to write by hand. lab/scenarios/README.md describes each. */
public enum Recipe {
  PEAK(Loads::peak, new Knobs(5, 3, 1, 100_000, 30_000, 60, 340)),
  EXODUS(Loads::exodus, new Knobs(5, 3, 1, 100_000, 30_000, 60, 340)),
  FULL_SIZE(Loads::peak, new Knobs(40, 3, 1, 2_000_000, 30_000, 300, 340)),
  UNEVEN(Loads::uneven, new Knobs(40, 3, 1, 2_000_000, 30_000, 60, 340)),
  COLD_DRAIN(Loads::coldDrain, new Knobs(3, 3, 1, 150_000, 0, 0, 0)),
  DRAIN(Loads::drain, new Knobs(3, 3, 1, 150_000, 0, 0, 0)),
  DRAIN_STORM(Loads::drainStorm, new Knobs(5, 3, 1, 150_000, 30_000, 10, 340)),
  CHAIN_GROWTH(Loads::chainGrowth, new Knobs(7, 3, 1, 300, 6000, 30, 340)),
  SLOWEST(Loads::slowest, new Knobs(5, 3, 1, 100_000, 30_000, 60, 340)),
  OVERLOAD(Loads::overload, new Knobs(3, 3, 1, 250_000, 3_000_000, 60, 340)),
  EVACUATION(Evacuations::evacuation, new Knobs(5, 3, 1, 200_000, 30_000, 0, 340)),
  CUT_OFF(Evacuations::cutOff, new Knobs(5, 3, 1, 200_000, 30_000, 0, 340)),
  SICK_ZONE(Evacuations::sickZone, new Knobs(5, 3, 1, 200_000, 30_000, 0, 340)),
  BIG_STATES(Evacuations::bigStates, new Knobs(3, 3, 1, 1000, 0, 0, 0)),
  INSTRUCTIONS(Instructions::atPeak, new Knobs(5, 3, 1, 50_000, 30_000, 30, 340)),
  INSTRUCTIONS_IN_CHAOS(Instructions::inChaos, new Knobs(5, 3, 1, 50_000, 30_000, 92, 340)),
  TIMEOUT_RACE(Troubles::timeoutRace, new Knobs(5, 3, 1, 50_000, 600_000, 60, 340)),
  CUTS(Troubles::cuts, new Knobs(5, 3, 1, 100_000, 30_000, 112, 340)),
  MINORITY(Troubles::minority, new Knobs(5, 3, 1, 100_000, 30_000, 144, 340)),
  BAD_DAY(Troubles::badDay, new Knobs(40, 3, 1, 2_000_000, 30_000, 80, 340)),
  CHAOS(Troubles::chaos, new Knobs(5, 3, 1, 100_000, 240_000, 360, 340));

  @SuppressWarnings("ImmutableEnumChecker") // Each is a static method.
  private final Consumer<Draft> write;

  private final Knobs defaults;

  Recipe(Consumer<Draft> write, Knobs defaults) {
    this.write = write;
    this.defaults = defaults;
  }

  public Knobs defaults() {
    return defaults;
  }

  /** The same arguments always give the same lines. */
  public Stream<String> lines(Knobs knobs, Map<String, String> settings, long seed) {
    Draft draft = Draft.of(knobs, seed);
    write.accept(draft);
    settings.forEach(draft.script()::set);
    return draft.script().lines(knobs);
  }

  /** Its name on the command line. */
  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}
