package dev.baton.testing.harness;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.jdi.Bootstrap;
import com.sun.jdi.Method;
import com.sun.jdi.VirtualMachine;
import com.sun.jdi.connect.AttachingConnector;
import com.sun.jdi.connect.Connector;
import com.sun.jdi.connect.IllegalConnectorArgumentsException;
import com.sun.jdi.event.EventSet;
import com.sun.jdi.request.BreakpointRequest;
import com.sun.jdi.request.EventRequest;
import dev.baton.common.Service;
import dev.baton.common.TestPorts;
import java.io.IOException;
import java.util.List;
import java.util.Map;

/**
 * Suspends one thread of a node at an exact step, through the JVM's debugger, so the product needs
 * no hook.
 */
public final class NodeDebugger implements Service {
  private static final long BREAKPOINT_TIMEOUT_MS = 120_000;

  private final VirtualMachine machine;

  /** Restarts the node {@code name} with a debugger port on loopback, and attaches to it. */
  public NodeDebugger(ProcessCluster cluster, String name)
      throws IOException, InterruptedException, IllegalConnectorArgumentsException {
    int port = TestPorts.reservePort();
    cluster
        .nodes()
        .restartWithOption(
            name,
            "-agentlib:jdwp=transport=dt_socket,server=y,suspend=n,address=127.0.0.1:" + port);

    AttachingConnector connector =
        Bootstrap.virtualMachineManager().attachingConnectors().stream()
            .filter(candidate -> candidate.transport().name().equals("dt_socket"))
            .findFirst()
            .orElseThrow();
    Map<String, Connector.Argument> arguments = connector.defaultArguments();
    arguments.get("hostname").setValue("127.0.0.1");
    arguments.get("port").setValue(Integer.toString(port));
    machine = connector.attach(arguments);
  }

  /**
   * Suspends the next thread that enters {@code methodName} of {@code type}, which the node has
   * loaded.
   */
  public void setBreakpoint(Class<?> type, String methodName) {
    List<Method> methods =
        machine.classesByName(type.getName()).getFirst().methodsByName(methodName);
    assertThat(methods).as("methods named %s in %s", methodName, type).hasSize(1);
    BreakpointRequest request =
        machine.eventRequestManager().createBreakpointRequest(methods.getFirst().location());
    request.setSuspendPolicy(EventRequest.SUSPEND_EVENT_THREAD);
    request.addCountFilter(1);
    request.enable();
  }

  /** Waits for the breakpoint, and runs {@code action} while its thread is suspended. */
  public void runAtBreakpoint(Runnable action) throws InterruptedException {
    EventSet events = machine.eventQueue().remove(BREAKPOINT_TIMEOUT_MS);
    assertThat(events).as("the breakpoint event").isNotNull();
    try {
      action.run();
    } finally {
      machine.eventRequestManager().deleteAllBreakpoints();
      events.resume();
    }
  }

  @Override
  public void close() {
    machine.dispose();
  }
}
