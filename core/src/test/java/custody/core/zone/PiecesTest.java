package custody.core.zone;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import custody.api.Bundle;
import custody.api.Certificate;
import custody.api.CustodyRecord;
import custody.api.Envelopes;
import custody.api.Parcel;
import custody.api.RecordType;
import custody.core.Committed;
import custody.core.Cutting;
import custody.core.MemoryStore;
import custody.core.log.Checkpoint;
import custody.core.log.Command;
import custody.core.log.CreateJob;
import custody.core.log.Piece;
import custody.core.log.ReceiveJobs;
import custody.core.log.SealJobs;
import custody.core.log.StoreCheckpoint;
import custody.lineage.HashedRecord;
import custody.lineage.Hashes;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class PiecesTest {
  private static final ByteString BIG = random(2_000_000);
  private static final ByteString OTHER = random(2_000_001);
  private static final ByteString SALT = random(Hashes.SALT_BYTES);

  static Stream<Command.Builder> commands() {
    return Stream.of(
        Command.newBuilder().setCreate(CreateJob.newBuilder().setJob("a").setState(BIG)),
        Command.newBuilder().setCheckpoint(StoreCheckpoint.newBuilder().setStep(1).setState(BIG)),
        sealing(SALT, BIG, SALT),
        sealing(BIG, OTHER),
        receiving(BIG).toBuilder());
  }

  @ParameterizedTest(name = "{index}")
  @MethodSource("commands")
  void aCommandComesOutAsItWentInThoughItsReplicaRestarts(Command.Builder builder) {
    Command command = builder.build();
    List<Piece> pieces = Cutting.piecesOf(command);

    assertThat(pieces).allMatch(piece -> piece.getSerializedSize() < 256 << 10);
    assertThat(apply(pieces, 0).commands().equals(List.of(command))).isTrue();
    assertThat(apply(pieces, 3).commands().equals(List.of(command))).isTrue();
  }

  @Test
  void onlyTheSealedStateIsAdmittedHoweverItWasHashed() {
    List<Piece> sound = Cutting.piecesOf(receiving(BIG));
    var misled = new ArrayList<>(sound);
    misled.set(0, sound.getFirst().toBuilder().setSalt(ByteString.EMPTY).build());
    List<Piece> wrong = Cutting.piecesOf(receiving(OTHER));

    assertThat(admits(apply(sound, 0))).isTrue();
    assertThat(admits(apply(sound, 3))).isTrue();
    assertThat(admits(apply(misled, 0))).isTrue();
    assertThat(admits(apply(wrong, 0))).isFalse();
    assertThat(admits(apply(wrong, 3))).isFalse();
  }

  private static boolean admits(Committed entry) {
    return entry.allPreparedSeals().iterator().next().arrivals.getFirst().admit() != null;
  }

  private static Committed apply(List<Piece> all, int restartBefore) {
    var store = new MemoryStore();
    var pieces = new Pieces(store);
    Committed whole = null;
    for (Piece piece : all) {
      assertThat(whole).isNull();
      if (piece.getNumber() == restartBefore) {
        store.writeHeldBack();
        pieces = new Pieces(store);
      }
      whole = pieces.add(piece, 1);
    }
    return requireNonNull(whole);
  }

  private static Command.Builder sealing(ByteString... states) {
    var seals = SealJobs.newBuilder();
    List.of(states).forEach(state -> seals.addCheckpoints(Checkpoint.newBuilder().setState(state)));
    return Command.newBuilder().setSeal(seals);
  }

  /** Its Seal is of {@link #BIG}. */
  private static Command receiving(ByteString state) {
    var seal =
        HashedRecord.of(
            CustodyRecord.newBuilder()
                .setFormat(HashedRecord.FORMAT)
                .setType(RecordType.SEAL)
                .setJob("a")
                .setPosition(1)
                .setEpoch(1)
                .setZone("z1")
                .setPeer("z2")
                .setPrevious(Hashes.sha256(SALT))
                .setStateHash(Hashes.state(SALT, BIG))
                .build());
    var certificate = Certificate.newBuilder().setZone("z1").setSize(1).setRoot(seal.hash());
    var envelopes =
        Envelopes.newBuilder()
            .setSeals(
                Bundle.newBuilder()
                    .setCertificate(certificate)
                    .addIndexes(0)
                    .addRecords(seal.bytes()))
            .addParcels(Parcel.newBuilder().setSalt(SALT).setState(state));
    var run = ReceiveJobs.newBuilder().setEnvelopes(envelopes).addRefusals("").addWorkers("");
    return Command.newBuilder().setReceive(run).build();
  }

  private static ByteString random(int size) {
    var bytes = new byte[size];
    new Random(size).nextBytes(bytes);
    return ByteString.copyFrom(bytes);
  }
}
