# Short frames for one peer leave together

**The problem.** A model sends each neighbour a message for each field. Between nodes each was a write of its own, which costs 12 us on the test bridge.
With 8 fields a rank made 20 writes an exchange where 2.5 would do. [batch.rs](../crates/transport/src/channel/batch.rs) has the design.
