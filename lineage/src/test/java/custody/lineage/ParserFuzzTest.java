package custody.lineage;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.code_intelligence.jazzer.junit.FuzzTest;
import com.code_intelligence.jazzer.mutation.annotation.NotNull;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import custody.api.Bundle;
import java.io.IOException;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.condition.EnabledIfEnvironmentVariable;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Every parser either refuses its input with its own exception, or reads it to a value that has no
 * other spelling. A seeded run is part of the tests; JAZZER_FUZZ=1 adds one guided by coverage.
 */
class ParserFuzzTest {
  private static final Story STORY = Story.ofNineRecords();
  private static final List<HashedRecord> CERTIFIED =
      STORY.records.stream().map(CertifiedRecord::hashed).toList();

  private interface Parser {
    void read(ByteString input) throws IOException;
  }

  private record Target(ByteString example, Parser parser) {
    Target(String example, Parser parser) {
      this(ByteString.copyFromUtf8(example), parser);
    }
  }

  private static final List<Target> TARGETS =
      List.of(
          new Target(STORY.export(), ParserFuzzTest::export),
          new Target(STORY.z01.bundle(1, 3).toByteString(), ParserFuzzTest::bundle),
          new Target(
              CERTIFIED.get(1).bytes(),
              in ->
                  assertThat(HashedRecord.parse(in).record().getSerializedSize())
                      .isEqualTo(in.size())),
          new Target(
              STORY.z01.roster.note(),
              in -> assertThat(SignedNote.parse(in.toStringUtf8())).hasToString(in.toStringUtf8())),
          new Target(
              STORY.z01.roster.note(),
              in ->
                  assertThat(
                          Roster.open(in.toStringUtf8(), "z01", STORY.z01.root.verifierKey())
                              .note())
                      .isEqualTo(STORY.z01.roster.note())),
          new Target(
              STORY.z01.root.verifierKey(),
              in ->
                  assertThat(VerifierKey.parse(in.toStringUtf8())).hasToString(in.toStringUtf8())),
          new Target(
              Checkpoint.of(STORY.z01.certificate()).text(),
              in ->
                  assertThat(Checkpoint.parse(in.toStringUtf8()).text())
                      .isEqualTo(in.toStringUtf8())),
          new Target("a=1,region=eu", ParserFuzzTest::labels));

  @Property(tries = 20_000, seed = "1")
  void damagedExamples(@ForAll long seed) throws IOException {
    var random = new Random(seed);
    Target target = TARGETS.get(random.nextInt(TARGETS.size()));
    ByteString input = target.example();
    do {
      input = Damage.any(input, random);
    } while (!input.isEmpty() && random.nextBoolean());
    offer(target, input);
  }

  @Tag("fuzzing")
  @EnabledIfEnvironmentVariable(named = "JAZZER_FUZZ", matches = "1")
  @MethodSource("examples")
  @FuzzTest(maxDuration = "2m")
  void anyBytes(byte @NotNull [] input) throws IOException {
    for (Target target : TARGETS) {
      offer(target, ByteString.copyFrom(input));
    }
  }

  static Stream<byte[]> examples() {
    return TARGETS.stream().map(target -> target.example().toByteArray());
  }

  private static void offer(Target target, ByteString input) throws IOException {
    try {
      target.parser().read(input);
    } catch (LineageException | InvalidProtocolBufferException refused) {
      assertThat(refused).message().isNotBlank();
    }
  }

  private static void export(ByteString input) throws IOException {
    ExportVerifier.verify(
        input.newInput(),
        STORY.federation(),
        chain -> assertThat(chain.records()).isEqualTo(CERTIFIED));
  }

  private static void bundle(ByteString input) throws IOException {
    assertThat(CertifiedRecord.allOf(OpenBundle.open(Bundle.parseFrom(input)), STORY.z01.roster))
        .map(CertifiedRecord::hashed)
        .isSubsetOf(CERTIFIED);
  }

  private static void labels(ByteString input) {
    String text = input.toString(UTF_8);
    String again;
    try {
      again = Labels.encode(Labels.decode(text));
    } catch (IllegalArgumentException refused) {
      return;
    }
    assertThat(again).isEqualTo(text);
  }
}
