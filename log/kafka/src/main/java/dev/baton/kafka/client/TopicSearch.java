package dev.baton.kafka.client;

import dev.baton.common.Futures;
import dev.baton.kafka.fence.ChainHeader;
import dev.baton.kafka.fence.ChainRecord;
import dev.baton.kafka.fence.SharedLog;
import dev.baton.kafka.metadata.PartitionSegments;
import dev.baton.log.segment.LaterSegments;
import dev.baton.log.segment.SegmentId;
import dev.baton.log.segment.SegmentRecord;
import java.util.Map;
import java.util.Optional;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.TopicPartitionInfo;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;

/** Searches the ends of a topic's logs for {@link LaterSegments}. Calls block. */
record TopicSearch(KafkaClients clients, LogTopic topic, TopicGuard guard, LaterSegments later) {
  /** {@code recorded} has the extents of the restored metadata, by partition. */
  LaterSegments.Result searchTopic(Map<Integer, PartitionSegments> recorded) {
    try {
      topic.verifyIdentity(clients.admin());
      return new LaterSegments.Result(
          topic.describeTopic(clients.admin()).partitions().stream()
              .map(TopicPartitionInfo::partition)
              .flatMap(index ->
                  searchLog(
                      new TopicPartition(topic.getName(), index),
                      Optional.ofNullable(recorded.get(index))
                          .map(PartitionSegments::findRecordedEnd)
                          .orElse(0L))
                      .stream())
              .findFirst()
              .orElse(null),
          null);
    } catch (KafkaException e) {
      return e instanceof UnknownTopicOrPartitionException && recorded.isEmpty()
          ? LaterSegments.Result.NONE
          : new LaterSegments.Result(null, KafkaCalls.describeFailure(e));
    }
  }

  /** A later batch is newer than all of the metadata, and so is not below {@code recordedEnd}. */
  private Optional<SegmentId> searchLog(TopicPartition partition, long recordedEnd) {
    long endOffset = proveLogEnd(partition);
    long offset = Math.max(recordedEnd, readLogStart(partition));
    while (offset < endOffset) {
      SharedLog.Page page =
          Futures.awaitResult(clients.fetcher().readRange(partition, offset, endOffset));
      for (ChainRecord record : page.records()) {
        SegmentId id = record.header().segment();
        if (record.header().kind() == ChainHeader.Kind.DATA
            && later.isLaterBatch(id, new SegmentRecord(record.offset(), record.payload()))) {
          return Optional.of(id);
        }
      }
      offset = page.nextOffset();
    }
    return Optional.empty();
  }

  /** A restarted leader may report an old end, so this appends a claim on no segment. */
  private long proveLogEnd(TopicPartition partition) {
    return Futures.awaitResult(
        new KafkaLog(partition, false, clients, guard, _ -> {})
            .append(ChainHeader.ofClaim(new SegmentId(partition.partition(), 0, 0)), new byte[0]));
  }

  private long readLogStart(TopicPartition partition) {
    return KafkaCalls.awaitReply(
            clients
                .admin()
                .listOffsets(Map.of(partition, OffsetSpec.earliest()))
                .partitionResult(partition))
        .offset();
  }
}
