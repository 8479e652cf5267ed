package dev.baton.jobs.rule;

import java.util.List;

/** A trigger or an SLO as the user defines it. */
public sealed interface RuleSpec permits TriggerSpec, SloSpec {
  String name();

  Measurement toMeasurement(String dataset);

  List<AlertPolicy> listAlerts();
}
