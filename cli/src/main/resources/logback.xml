<!-- Client commands: only Baton's errors, unless the environment asks for more. -->
<configuration>
  <appender name="stderr" class="ch.qos.logback.core.ConsoleAppender">
    <target>System.err</target>
    <encoder>
      <pattern>%level %msg%n</pattern>
    </encoder>
  </appender>
  <logger name="dev.baton" level="${BATON_LOG_LEVEL:-ERROR}"/>
  <root level="${BATON_LIBRARY_LOG_LEVEL:-OFF}">
    <appender-ref ref="stderr"/>
  </root>
</configuration>
