# A fast member's card
