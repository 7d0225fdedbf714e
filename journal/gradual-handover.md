# Gradual handover to a new worker

## Problem

A worker joined its group before its other components had started, and received a full share at once. At a quarter of the load
that stalled partitions for 2.7 s, and at the full load the checkpoint age reached 13.5 s.
