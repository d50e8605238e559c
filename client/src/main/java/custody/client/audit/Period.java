package custody.client.audit;

import static com.google.common.collect.Comparators.max;
import static com.google.common.collect.Comparators.min;

import custody.api.Certificate;
import custody.api.Limits;
import custody.api.ListRecordsRequest;
import custody.api.RecordsReply;
import custody.api.Reply;
import custody.api.Request;
import custody.api.RosterLeaf;
import custody.api.Span;
import custody.lineage.CertifiedRecord;
import custody.lineage.HashedRecord;
import custody.lineage.LineageException;
import custody.lineage.Proofs;
import custody.lineage.Roster;
import custody.lineage.Rosters;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.LongStream;

/**
 * Reads the records that a zone dated in a period. The zone says where they are, since its clock
 * may have stepped back. Whatever it says, every leaf is proven from a record dated before the
 * period to one dated after it, or to the ends of the tree.
 */
record Period(Inquiry inquiry, String zone, Instant from, Instant until) {
  private static final int LEAVES_PER_LOOK = 16;
  private static final Instant LAST_TIME = Instant.ofEpochMilli(Long.MAX_VALUE - 1);

  private record Page(List<HashedRecord> records, RecordsReply reply) {}

  /** Passes on the records a page at a time, in the order of the tree, with some of other dates. */
  void read(Consumer<List<HashedRecord>> each) {
    var period = Span.newBuilder().setFirst(millis(from)).setEnd(millis(until) + 1);
    RecordsReply first =
        page(ListRecordsRequest.newBuilder().setLimit(1).setPeriod(period)).reply();
    // Stopping at the size first seen ends the scan however fast the tree grows.
    long size = first.getSize();
    Span said =
        first.hasPeriodLeaves() ? first.getPeriodLeaves() : Span.newBuilder().setEnd(size).build();
    for (long index = leafBefore(Math.clamp(said.getFirst(), 0, size)); index < size; ) {
      long limit = index < said.getEnd() ? said.getEnd() - index + LEAVES_PER_LOOK : 0;
      Page page =
          page(
              ListRecordsRequest.newBuilder()
                  .setFromIndex(index)
                  .setLimit(Math.clamp(limit, 0, Limits.PAGE_ITEMS)));
      each.accept(page.records());
      index = page.reply().getNextIndex();
      if (index >= said.getEnd() && !page.records().isEmpty() && isLate(page.records().getLast())) {
        return;
      }
    }
  }

  /** A leaf that is at or before a record dated before the period, or else the first. */
  private long leafBefore(long leaf) {
    for (long back = LEAVES_PER_LOOK; back < leaf; back *= 2) {
      var look =
          ListRecordsRequest.newBuilder().setFromIndex(leaf - back).setLimit(LEAVES_PER_LOOK);
      if (page(look).records().stream().anyMatch(this::isEarly)) {
        return leaf - back;
      }
    }
    return 0;
  }

  boolean dates(HashedRecord record) {
    return !isEarly(record) && !isLate(record);
  }

  private boolean isEarly(HashedRecord hashed) {
    return Instant.ofEpochMilli(hashed.record().getTimeMs()).isBefore(from);
  }

  private boolean isLate(HashedRecord hashed) {
    return !Instant.ofEpochMilli(hashed.record().getTimeMs()).isBefore(until);
  }

  private static long millis(Instant time) {
    return min(max(time, Instant.EPOCH), LAST_TIME).toEpochMilli();
  }

  private Page page(ListRecordsRequest.Builder request) {
    Reply reply = inquiry.ask(zone, Request.newBuilder().setListRecords(request));
    if (reply == null) {
      throw new IncompleteException(String.valueOf(inquiry.whyUnreachable(zone)));
    }
    RecordsReply page = reply.getListRecords();
    List<CertifiedRecord> records = ZoneRecords.check(inquiry, zone, page);
    requireEveryLeaf(request.getFromIndex(), page, records);
    return new Page(
        records.stream()
            .sorted(Comparator.comparingLong(CertifiedRecord::index))
            .map(CertifiedRecord::hashed)
            .toList(),
        page);
  }

  /** A zone could otherwise hide a Seal, or the end of its tree, behind honest proofs. */
  private void requireEveryLeaf(long from, RecordsReply page, List<CertifiedRecord> records) {
    var proven = new ArrayList<Long>();
    for (CertifiedRecord record : records) {
      requireWholeTree(record.certificate(), page);
      proven.add(record.index());
    }
    for (RosterLeaf leaf : page.getRosterLeavesList()) {
      Certificate certificate = leaf.getCertificate();
      requireWholeTree(certificate, page);
      Rosters.find(ZoneRecords.rosters(inquiry, page), zone, certificate.getRosterVersion())
          .check(certificate);
      Proofs.checkInclusion(
          Roster.leafHash(signedText(leaf)),
          leaf.getIndex(),
          certificate.getSize(),
          certificate.getRoot(),
          leaf.getProofList());
      proven.add(leaf.getIndex());
    }
    List<Long> due =
        LongStream.range(from, page.getNextIndex()).limit(proven.size() + 1L).boxed().toList();
    if (due.isEmpty() || !due.equals(proven.stream().sorted().toList())) {
      throw new LineageException(zone + " withholds or repeats records, from leaf " + from + " on");
    }
  }

  private String signedText(RosterLeaf leaf) {
    return leaf.getStandbyNote().isEmpty()
        ? inquiry.rosters().open(leaf.getRoster()).note()
        : inquiry.rosters().openStandbyNote(leaf.getStandbyNote()).note();
  }

  private void requireWholeTree(Certificate certificate, RecordsReply page) {
    if (!certificate.getZone().equals(zone) || certificate.getSize() != page.getSize()) {
      throw new LineageException(zone + " lists its records under another tree's checkpoint");
    }
  }
}
