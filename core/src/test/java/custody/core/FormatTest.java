package custody.core;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import custody.api.SinkInfo;
import custody.core.log.Command;
import custody.core.log.Entry;
import custody.core.sink.Ledger;
import custody.core.sink.Shard;
import custody.core.sink.SinkState;
import custody.core.zone.Changes;
import custody.core.zone.ZoneState;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Zones and shards keep their formats by the same rules. Each call here starts from the rows. */
final class FormatTest {
  private static final Format NEXT = new Format(Committed.FORMAT + 1);

  private final MemoryStore store = new MemoryStore();

  enum Kind {
    ZONE,
    SHARD
  }

  @ParameterizedTest
  @EnumSource
  void aNewSiteStartsFinalized(Kind kind) {
    assertThat(formatOf(kind)).isEqualTo(Format.NEWEST);
    apply(kind, Committed.entry(formatOf(kind), 0, List.of()));
    assertThat(formatOf(kind)).isEqualTo(Format.NEWEST);
  }

  @ParameterizedTest
  @EnumSource
  void anOlderSiteKeepsItsFormatUntilItIsRaisedAndThenNeverFalls(Kind kind) {
    apply(kind, Format.V4.entry(0));
    apply(kind, Committed.entry(formatOf(kind), 0, List.of()));
    assertThat(formatOf(kind)).isEqualTo(Format.V4);

    apply(kind, Format.NEWEST.entry(0));
    apply(kind, Format.V4.entry(0));
    assertThat(formatOf(kind)).isEqualTo(Format.NEWEST);
  }

  @Test
  void theEntryThatRaisesTheFormatAlreadyStatesIt() {
    Command raise = Format.NEWEST.command().build();
    assertThat(Committed.entry(Format.V4, 0, List.of()).getFormat()).isEqualTo(4);
    assertThat(Committed.entry(Format.V4, 0, List.of(raise)).getFormat())
        .isEqualTo(Committed.FORMAT);
  }

  @Test
  void aShardStopsAtTheNextFormatInItsLogOrItsRows() {
    assertThatThrownBy(() -> apply(Kind.SHARD, NEXT.entry(0)))
        .hasMessageContaining("run a newer release");

    new Ledger(store).putTotals(SinkInfo.newBuilder().setFormat(NEXT.number()).build());
    store.writeHeldBack();
    assertThatThrownBy(this::shard).hasMessageContaining("run a newer release");
  }

  private Format formatOf(Kind kind) {
    return kind == Kind.ZONE ? new ZoneState("z1", store).format() : shard().format();
  }

  private void apply(Kind kind, Entry entry) {
    var committed = new Committed(entry);
    var _ =
        kind == Kind.ZONE
            ? new ZoneState("z1", store).apply(committed, Changes.IGNORED)
            : shard().apply(committed);
    store.writeHeldBack();
  }

  private SinkState shard() {
    return new SinkState(Shard.WHOLE, new Ledger(store));
  }
}
