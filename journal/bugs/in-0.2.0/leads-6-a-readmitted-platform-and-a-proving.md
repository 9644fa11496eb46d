# leads-6: a readmitted platform could not end a proving

**Found by** an independent tester of suspected faults. It is [core-1](core-1-a-readmitted-members-not-isolated.md) with a real bridge. The case is `readmitted_platform_can_not_end_a_proving`.
