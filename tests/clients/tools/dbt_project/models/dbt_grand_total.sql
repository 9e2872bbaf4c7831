{{ config(materialized="view") }}
select sum(kwh) as kwh from {{ ref("dbt_totals") }}
