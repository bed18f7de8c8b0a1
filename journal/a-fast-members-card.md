# A fast member's card

**Decision.** A step that waits keeps only its stages' inputs on the card, and computes them again on its way back. A card holds gradients between pushes, as the processor does.
Each kernel's first run is dry. Hosts give a card a group's forward calls as one job, and no backward calls. The bound on a member's influence stays.
