{{ config(
    materialized="incremental",
    unique_key="meter_id",
    on_schema_change="sync_all_columns",
) }}
select meter_id, max(read_at) as read_at, last(kwh, read_at) as kwh, 'valid'::varchar(8) as status
from dbt_readings
{% if is_incremental() %}
where read_at > (select max(read_at) from {{ this }})
{% endif %}
group by 1
