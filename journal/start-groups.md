# Groups of starts
