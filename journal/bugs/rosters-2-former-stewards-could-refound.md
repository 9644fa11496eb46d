# rosters-2: former stewards could refound a node

It has one cause and one fix with [rosters-1](rosters-1-a-refounding-forged-with-retired-keys.md).
