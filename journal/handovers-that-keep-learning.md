# Handovers that keep learning
