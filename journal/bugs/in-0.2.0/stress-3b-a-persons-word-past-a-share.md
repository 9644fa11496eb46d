# stress-3b: a person's word past a share

An independent tester of load and bad input found [connectors-8](connectors-8-a-final-retraction-is-called-refused.md) again, with a token at its share.
