package custody.core.zone;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import custody.api.CustodyRecord;
import custody.api.RecordType;
import custody.core.log.Checkpoint;
import custody.core.log.SealJobs;
import custody.core.rows.JobRow;
import custody.core.rows.Stay;
import custody.lineage.Hashes;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What is encoded field by field must be what the generated code would write. */
class EncodingTest {
  @Test
  void aRowKeepsEveryFieldThatItsMessageHas() {
    JobRow row = (JobRow) filled(JobRow.newBuilder(), "\u20ac".repeat(128));

    assertThat(JobRows.decode(row.getHead().getJob(), row).row()).isEqualTo(row);
    assertThat(new ZoneJob("stranger").row()).isEqualTo(JobRow.getDefaultInstance());
  }

  @Test
  void theTransferOfAJobThatIsAwayIsStoredWithoutItsSealAndStay() {
    JobRow.Builder row = ((JobRow) filled(JobRow.newBuilder(), "a")).toBuilder();
    row.setStanding(JobRow.Standing.SEALED);
    ZoneJob job = JobRows.decode(row.getHead().getJob(), row.build());

    assertThat(job.row().getTransfers(0).hasSeal()).isFalse();
    ZoneJob loaded = JobRows.decode(job.id, job.row());
    loaded.setHead(row.getHead().toBuilder().setEpoch(1).build());
    loaded.setStay(Stay.getDefaultInstance());
    loaded.standing = JobRow.Standing.HELD;
    assertThat(loaded.row().getTransfersList()).isEqualTo(row.getTransfersList());
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "a", "\u20ac\u20ac\u20ac\ud83d\ude00"})
  void aSealAndAnAdmitHaveTheirUsualBytes(String text) {
    JobRow row = (JobRow) filled(JobRow.newBuilder(), text.repeat(25));
    SealJobs run = (SealJobs) filled(SealJobs.newBuilder(), text.repeat(25));
    ZoneJob job = JobRows.decode("job", row);
    var next =
        CustodyRecord.newBuilder()
            .setFormat(1)
            .setJob("job")
            .setPosition(job.position + 1)
            .setPrevious(row.getHead().getHash())
            .setTimeMs(run.getStoppedMs())
            .setPolicyVersion(run.getPolicyVersion());

    assertThat(new HopRecords().admit(job, run.getStoppedMs(), run.getPolicyVersion()))
        .isEqualTo(
            next.setType(RecordType.ADMIT)
                .setEpoch(job.epoch + 1)
                .setZone(job.peer)
                .setPeer(job.zone)
                .build()
                .toByteString());
    assertThat(new HopRecords().seal(job, run, text, null))
        .isEqualTo(
            next.setType(RecordType.SEAL)
                .setEpoch(job.epoch)
                .setZone(job.zone)
                .setPeer(run.getTo())
                .setKind(job.kind)
                .setLabels(job.labels)
                .setStateHash(row.getStay().getStateHash())
                .setStep(job.step)
                .setRequestedBy(run.getRequestedBy())
                .setReason(run.getReason())
                .setRequestId(text)
                .build()
                .toByteString());

    Checkpoint unstored =
        Checkpoint.newBuilder()
            .setStateHash(Hashes.sha256(ByteString.copyFromUtf8("a later state")))
            .setStep(7)
            .build();
    assertThat(new HopRecords().seal(job, run, text, unstored))
        .isEqualTo(next.setStateHash(unstored.getStateHash()).setStep(7).build().toByteString());
  }

  /** Every field differs from its neighbours, and each number is as long as it can be. */
  private static Message filled(Message.Builder message, String text) {
    for (FieldDescriptor field : message.getDescriptorForType().getFields()) {
      ByteString hash = Hashes.sha256(ByteString.copyFromUtf8(field.getName()));
      Object value =
          switch (field.getJavaType()) {
            case LONG -> -2L - field.getNumber();
            case INT -> Integer.MAX_VALUE - field.getNumber();
            case BOOLEAN -> true;
            case STRING -> text.isEmpty() ? "" : text + field.getNumber();
            case BYTE_STRING ->
                field.getName().equals("salt") ? hash.substring(Hashes.SALT_BYTES) : hash;
            case ENUM -> field.getEnumType().getValues().getLast();
            case MESSAGE -> filled(message.newBuilderForField(field), text);
            case FLOAT, DOUBLE -> throw new AssertionError(field);
          };
      var _ =
          field.isRepeated()
              ? message.addRepeatedField(field, value)
              : message.setField(field, value);
    }
    return message.build();
  }
}
