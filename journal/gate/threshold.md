# A threshold on states
