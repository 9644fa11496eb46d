# K15: a handover was refused as `signature_used`

[record-5](record-5-a-handover-to-another.md) gives just that refusal, and is mended under rules 7. The run that first showed it has not been played again, so that this was its cause is likely and not proved.
