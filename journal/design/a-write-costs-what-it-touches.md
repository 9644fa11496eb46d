# A write costs what it touches

The problem is [flood-1](../bugs/in-0.2.0/flood-1-shared-alarms-slow-every-write.md).
