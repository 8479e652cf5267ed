import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import com.github.luben.zstd.ZstdDecompressCtx;
import com.github.luben.zstd.ZstdDictTrainer;
import dev.baton.bench.event.EventGenerator;
import dev.baton.bench.event.WireFormat;
import dev.baton.bench.workload.Workload;
import dev.baton.bench.workload.WorkloadModel;
import dev.baton.block.Block;
import dev.baton.block.BlockMerger;
import dev.baton.ingest.decode.BatchEncoder;
import dev.baton.ingest.decode.BodyDecoder;
import dev.baton.ingest.decode.Compression;
import dev.baton.ingest.decode.Limits;
import dev.baton.ingest.decode.Slice;
import dev.baton.ingest.decode.Submission;
import dev.baton.ingest.events.EventsDecoder;
import dev.baton.ingest.otlp.Signal;
import java.lang.management.ManagementFactory;

// Compares ways to log one second of the fleet workload. See README.md.

static final int EVENTS_PER_SECOND = 2_000_000;
static final int PARTITION_COUNT = 256;

/** Larger blocks are logged as they are in every design. */
static final int SMALL_BLOCK_BYTES = 8 << 10;

// The block header ends with the directory's length, and the text's stored and plain lengths.
static final int HEADER_BYTES = 42;

record Arrival(double timeMs, int environment, int partition, byte[] block) {}

List<Arrival> smallArrivals;
long largeBytes;

void main() {
  List<Arrival> arrivals = generateArrivals(EVENTS_PER_SECOND);
  smallArrivals = selectSmall(arrivals);
  largeBytes = countBytes(listBlocks(arrivals)) - countBytes(listBlocks(smallArrivals));
  IO.println("%d requests, %d of them small".formatted(arrivals.size(), smallArrivals.size()));
  IO.println(
      "Per event of the workload: log bytes, added CPU us to write, CPU us for a reader to open the small blocks");

  List<byte[]> blocks = listBlocks(smallArrivals);
  reportDesign("encoded on arrival", blocks, block -> block, Block::open);
  compareDictionary(blocks);
  var merger = new BlockMerger();
  var compressor = new ZstdCompressCtx().setLevel(1);
  var decompressor = new ZstdDecompressCtx();
  for (int windowMs : new int[] {5, 50, 250}) {
    reportDesign(
        "merged at the writer, " + windowMs + " ms",
        groupBlocks(windowMs, Arrival::environment),
        group -> {
          if (group.size() == 1) {
            return group.getFirst();
          }
          group.forEach(block -> merger.addBlock(Block.open(block)));
          return merger.build();
        },
        Block::open);
    reportDesign(
        "one zstd frame per record, " + windowMs + " ms (codec only)",
        groupBlocks(windowMs, _ -> 0).stream().map(this::expandBlocks).toList(),
        compressor::compress,
        frame -> decompressFrame(decompressor, frame));
  }
}

void compareDictionary(List<byte[]> blocks) {
  var trainer = new ZstdDictTrainer(16 << 20, 32 << 10);
  listBlocks(selectSmall(generateArrivals(EVENTS_PER_SECOND / 4)))
      .forEach(block -> trainer.addSample(expandBlocks(List.of(block))));
  byte[] dictionary = trainer.trainSamples();
  List<byte[]> expanded = blocks.stream().map(block -> expandBlocks(List.of(block))).toList();
  var compressor = new ZstdCompressCtx().setLevel(1);
  var decompressor = new ZstdDecompressCtx();
  reportDesign(
      "one zstd frame per block (codec only)",
      expanded,
      compressor::compress,
      frame -> decompressFrame(decompressor, frame));
  compressor.loadDict(dictionary);
  decompressor.loadDict(dictionary);
  reportDesign(
      "the same with a shared dictionary (codec only)",
      expanded,
      compressor::compress,
      frame -> decompressFrame(decompressor, frame));
}

<T> void reportDesign(
    String name, List<T> inputs, Function<T, byte[]> write, Consumer<byte[]> read) {
  List<byte[]> outputs = inputs.stream().map(write).toList();
  IO.println(
      "%-52s %5d units %6.1f B  write %s  read %s"
          .formatted(
              name,
              outputs.size(),
              (largeBytes + countBytes(outputs)) / (double) EVENTS_PER_SECOND,
              timeWork(() ->
                  inputs.forEach(input -> {
                    var _ = write.apply(input);
                  })),
              timeWork(() -> outputs.forEach(read))));
}

/** Returns the median and the worst of the last 3 of 12 passes. */
String timeWork(Runnable work) {
  var threads = ManagementFactory.getThreadMXBean();
  double[] costsUs = new double[12];
  for (int pass = 0; pass < costsUs.length; pass++) {
    long startNs = threads.getCurrentThreadCpuTime();
    work.run();
    costsUs[pass] = (threads.getCurrentThreadCpuTime() - startNs) / 1e3 / EVENTS_PER_SECOND;
  }
  Arrays.sort(costsUs, 9, 12);
  return "%.3f (%.3f)".formatted(costsUs[10], costsUs[11]);
}

/** Returns the small blocks that share a group commit of {@code windowMs}, and {@code key}. */
List<List<byte[]>> groupBlocks(int windowMs, ToIntFunction<Arrival> key) {
  return List.copyOf(
      smallArrivals.stream()
          .collect(
              Collectors.groupingBy(
                  arrival ->
                      List.of(
                          arrival.partition(),
                          (int) (arrival.timeMs() / windowMs),
                          key.applyAsInt(arrival)),
                  Collectors.mapping(Arrival::block, Collectors.toList())))
          .values());
}

/** Concatenates the blocks, each with its names and short strings decompressed. */
byte[] expandBlocks(List<byte[]> blocks) {
  var output = new ByteArrayOutputStream();
  for (byte[] block : blocks) {
    ByteBuffer lengths =
        ByteBuffer.wrap(block, HEADER_BYTES - 12, 12).order(ByteOrder.LITTLE_ENDIAN);
    int textStart = HEADER_BYTES + lengths.getInt();
    byte[] text = Arrays.copyOfRange(block, textStart, textStart + lengths.getInt());
    int plainLength = lengths.getInt();
    output.write(block, 0, textStart);
    output.writeBytes(text.length == plainLength ? text : Zstd.decompress(text, plainLength));
    output.write(block, textStart + text.length, block.length - textStart - text.length);
  }
  return output.toByteArray();
}

/** Draws new customers, and encodes their requests as an ingest node does. */
List<Arrival> generateArrivals(int eventCount) {
  var model = new WorkloadModel(Workload.FLEET.withSizing(Workload.Sizing.BASE));
  var random = new SplittableRandom();
  var generator = new EventGenerator(random.nextLong());
  var encoder = new BatchEncoder(Limits.MAX_REQUEST_BYTES);
  List<Arrival> arrivals = new ArrayList<>();
  for (int sentCount = 0; sentCount < eventCount; ) {
    int environment = model.drawEnvironment(random);
    var shape = model.drawShape(random);
    byte[] body =
        generator
            .generateBatch(arrivals.size(), model.getServices(environment), shape, Instant.now())
            .body();
    BodyDecoder decoder =
        shape.format() == WireFormat.EVENTS_JSON
            ? new EventsDecoder.OfBatch("api")
            : shape.signal() == dev.baton.bench.event.Signal.SPANS ? Signal.TRACES : Signal.LOGS;
    Compression compression = shape.isGzipped() ? Compression.GZIP : Compression.NONE;
    byte[] block =
        encoder
            .encodeBatch(
                new Submission(
                    environment, "", decoder, compression, new Slice(body, 0, body.length), 0))
            .batch()
            .payload();
    int firstPartition = new SplittableRandom(environment).nextInt(PARTITION_COUNT);
    int partition =
        (firstPartition + random.nextInt(model.computePartitionCount(environment, PARTITION_COUNT)))
            % PARTITION_COUNT;
    arrivals.add(new Arrival(random.nextDouble(1_000), environment, partition, block));
    sentCount += shape.eventCount();
  }
  return arrivals;
}

void decompressFrame(ZstdDecompressCtx decompressor, byte[] frame) {
  decompressor.decompress(frame, (int) Zstd.getFrameContentSize(frame));
}

List<Arrival> selectSmall(List<Arrival> arrivals) {
  return arrivals.stream().filter(arrival -> arrival.block().length < SMALL_BLOCK_BYTES).toList();
}

List<byte[]> listBlocks(List<Arrival> arrivals) {
  return arrivals.stream().map(Arrival::block).toList();
}

long countBytes(List<byte[]> arrays) {
  return arrays.stream().mapToLong(array -> array.length).sum();
}
