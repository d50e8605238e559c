package custody.simulator;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.ByteString;
import custody.api.Bundle;
import custody.api.Certificate;
import custody.api.Cosignature;
import custody.lineage.HashedRecord;
import java.util.function.Consumer;

/** Ways to alter a certified bundle without a quorum's keys. */
enum Tampering {
  CHANGED_RECORD(bundle ->
      bundle.setRecords(
          0,
          HashedRecord.parse(bundle.getRecords(0)).record().toBuilder()
              .setReason("altered")
              .build()
              .toByteString())),
  NOT_A_RECORD(bundle -> bundle.setRecords(0, ByteString.copyFromUtf8("nonsense"))),
  NO_RECORDS(bundle -> bundle.clearRecords().clearIndexes()),
  CHANGED_INDEX(bundle -> bundle.setIndexes(0, bundle.getIndexes(0) - 1)),
  CHANGED_PROOF(bundle -> bundle.setProof(flipped(bundle.getProof()))),
  CHANGED_SIGNATURE(bundle -> signer(bundle).setSignature(flipped(signer(bundle).getSignature()))),
  ONE_SIGNER(bundle -> keepOneSigner(bundle)),
  ONE_SIGNER_TWICE(bundle -> keepOneSigner(bundle).addSignatures(signer(bundle).build())),
  ONE_SIGNER_UNDER_TWO_NAMES(bundle ->
      keepOneSigner(bundle)
          .addSignatures(
              signer(bundle)
                  .clone()
                  .setKeyIndex((signer(bundle).getKeyIndex() + 1) % Keyring.REPLICAS))),
  UNKNOWN_KEY(bundle -> signer(bundle).setKeyIndex(Keyring.REPLICAS)),
  UNKNOWN_ROSTER(bundle -> bundle.getCertificateBuilder().setRosterVersion(2)),
  OTHER_ZONE(bundle -> bundle.getCertificateBuilder().setZone("z3")),
  NO_CERTIFICATE(Bundle.Builder::clearCertificate);

  @SuppressWarnings("ImmutableEnumChecker") // The lambdas have no state.
  private final Consumer<Bundle.Builder> change;

  Tampering(Consumer<Bundle.Builder> change) {
    this.change = change;
  }

  Bundle of(Bundle bundle) {
    var altered = bundle.toBuilder();
    change.accept(altered);
    return altered.build();
  }

  private static Cosignature.Builder signer(Bundle.Builder bundle) {
    return bundle.getCertificateBuilder().getSignaturesBuilder(0);
  }

  @CanIgnoreReturnValue
  private static Certificate.Builder keepOneSigner(Bundle.Builder bundle) {
    Cosignature first = signer(bundle).build();
    return bundle.getCertificateBuilder().clearSignatures().addSignatures(first);
  }

  private static ByteString flipped(ByteString bytes) {
    byte[] copy = bytes.toByteArray();
    copy[0] ^= 1;
    return ByteString.copyFrom(copy);
  }
}
