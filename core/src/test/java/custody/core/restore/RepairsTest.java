package custody.core.restore;

import static com.google.protobuf.ByteString.copyFromUtf8;
import static org.assertj.core.api.Assertions.assertThat;

import custody.api.CustodyRecord;
import custody.api.Head;
import custody.api.RecordType;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class RepairsTest {
  @ParameterizedTest
  @CsvSource({
    "REASSIGN, 2, other, first, true",
    "REASSIGN, 2, head, first, false",
    "REASSIGN, 3, next, other, true",
    "REASSIGN, 3, next, head, false",
    "REASSIGN, 4, later, next, false",
    "REASSIGN, 1, first, create, false",
    "ABORT, 3, next, other, false",
    "TAKEOVER, 3, next, other, false"
  })
  void aRecordIsGivenUpIfItClaimsAnotherForThePlaceOfAFirmHead(
      RecordType headType, long position, String hash, String previous, boolean isGivenUp) {
    var head = Head.newBuilder().setType(headType).setPosition(2).setHash(copyFromUtf8("head"));
    var record =
        CustodyRecord.newBuilder().setPosition(position).setPrevious(copyFromUtf8(previous));

    assertThat(Repairs.contradicts(head.build(), copyFromUtf8(hash), record.build()))
        .isEqualTo(isGivenUp);
  }
}
