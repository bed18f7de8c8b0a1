"""Stories of faults that go beyond what the guides assume, and a judge that grants only what the promises do."""
