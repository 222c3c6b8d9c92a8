# Where the time goes in the oblivious engine, at full size

## The question for separate machines

The engine has never run with more than one full shard. With 60 million records in 16 shards, on 344 cores: how long does the load take, what is the latency of `hospital` at 105,000/s and 210,000/s
beside the floor, where does it saturate, and which machines are the limit? One shard cannot answer that, since there no machine is shared by several shards and the slowest of 16 leaders is missing.
