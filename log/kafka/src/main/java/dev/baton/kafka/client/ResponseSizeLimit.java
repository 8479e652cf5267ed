package dev.baton.kafka.client;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.InputStream;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeElement;
import java.lang.classfile.CodeTransform;
import java.lang.classfile.Opcode;
import java.lang.invoke.MethodHandles;
import org.apache.kafka.common.network.Receive;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes Kafka's clients in this process close a connection whose response declares more than {@link
 * #MAX_RESPONSE_BYTES}. They otherwise allocate any declared length, such as 1.2 GB for the bytes
 * "HTTP" of a server that is no broker.
 *
 * <p>Kafka has no setting or plugin for that, and a check of the address would miss later
 * connections. So this class defines Kafka's {@code NetworkReceive} before the class loader does,
 * with a constructor that replaces "unlimited" by the limit.
 */
public final class ResponseSizeLimit {
  /** Above any response of a broker, and below the first four bytes of any text or TLS record. */
  private static final int MAX_RESPONSE_BYTES = 128 << 20;

  private static final int MAX_SIZE_SLOT = 1;
  private static final String CONSTRUCTOR_DESCRIPTOR =
      "(ILjava/lang/String;Lorg/apache/kafka/common/memory/MemoryPool;)V";
  private static final Logger LOG = LoggerFactory.getLogger(ResponseSizeLimit.class);
  private static boolean isInstalled;

  private ResponseSizeLimit() {}

  /** Must precede the creation of the process's first Kafka client or server. Idempotent. */
  public static synchronized void installLimit() {
    if (isInstalled) {
      return;
    }
    try (InputStream original =
        requireNonNull(Receive.class.getResourceAsStream("NetworkReceive.class"))) {
      MethodHandles.privateLookupIn(Receive.class, MethodHandles.lookup())
          .defineClass(insertLimit(original.readAllBytes()));
    } catch (IOException | IllegalAccessException | LinkageError e) {
      // A program with the consumer library may have used Kafka already.
      LOG.warn("Cannot limit the size of Kafka's responses: {}", e.toString());
    }
    isInstalled = true;
  }

  private static byte[] insertLimit(byte[] classBytes) {
    CodeTransform prologue =
        new CodeTransform() {
          // Emits "if (maxSize < 0) maxSize = MAX_RESPONSE_BYTES;".
          @Override
          public void atStart(CodeBuilder code) {
            code.iload(MAX_SIZE_SLOT)
                .ifThen(
                    Opcode.IFLT,
                    block -> block.loadConstant(MAX_RESPONSE_BYTES).istore(MAX_SIZE_SLOT));
          }

          @Override
          public void accept(CodeBuilder code, CodeElement element) {
            code.with(element);
          }
        };
    ClassFile classFile = ClassFile.of();
    return classFile.transformClass(
        classFile.parse(classBytes),
        ClassTransform.transformingMethodBodies(
            method -> method.methodType().equalsString(CONSTRUCTOR_DESCRIPTOR), prologue));
  }
}
